package io.stitchgraph.example;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Runs the {@link RecheckService} for the keys in a file, and prints "REVOKE" and the path of each account that nears a ban. */
public final class RecheckMain {
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);
    private static final long RETRY_DELAY_MILLIS = 1000;

    /** White space and invisible format characters at either end of a line. */
    private static final Pattern PADDING = Pattern.compile("^[\\s\\p{Z}\\p{Cf}]+|[\\s\\p{Z}\\p{Cf}]+$");

    private RecheckMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length < 4) {
            System.err.println("Usage: RecheckMain ACCOUNTS_FILE CA_FILE TOKEN_FILE URL...");
            System.exit(2);
        }
        ClientOptions options = new ClientOptions(
                        Arrays.stream(arguments).skip(3).map(URI::create).toList())
                .setCaFile(Path.of(arguments[1]))
                .setToken(Files.readString(Path.of(arguments[2])).strip());
        Set<String> accounts = readAccounts(Path.of(arguments[0]));
        try (var client = new StitchgraphClient(options)) {
            var service = new RecheckService(
                    client, accounts, path -> System.out.println("REVOKE\t" + String.join("\t", path.nodes())));
            // A service stores the cursor in the transaction that records its decisions, and resumes from it.
            String cursor = service.recheckAllAccounts();
            while (!accounts.isEmpty()) {
                try {
                    cursor = service.processNextPage(cursor, MAX_WAIT);
                } catch (StitchgraphException failure) {
                    if (!failure.getCode().isTransient()) {
                        throw failure;
                    }
                    Thread.sleep(RETRY_DELAY_MILLIS);
                }
            }
        }
    }

    /** A byte-order mark or padding would make another valid key, which no event ever names. */
    static Set<String> readAccounts(Path file) throws IOException {
        Set<String> accounts = new LinkedHashSet<>();
        for (String line : Files.readAllLines(file)) {
            accounts.add(PADDING.matcher(line).replaceAll(""));
        }
        accounts.remove("");
        return accounts;
    }
}
