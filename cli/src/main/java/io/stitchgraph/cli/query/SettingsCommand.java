package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code settings} command. */
@Command(
        name = "settings",
        sortOptions = false,
        description =
                "Show or change the settings of the running cluster, such as edgeLifetimeDays. A change needs the admin token.",
        footer = "%nA lifetime takes effect within a second. 'remove unseen --dry-run' shows what it would remove.")
public final class SettingsCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Option(names = "--set", paramLabel = "NAME=DAYS", description = "Set a setting. Repeatable.")
    private Map<String, Double> newValues = new LinkedHashMap<>();

    @Option(names = "--unset", paramLabel = "NAME", description = "Return a setting to its default. Repeatable.")
    private List<String> unsetNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        Map<String, OptionalDouble> changes = new LinkedHashMap<>();
        newValues.forEach((name, days) -> changes.put(name, OptionalDouble.of(days)));
        unsetNames.forEach(name -> changes.put(name, OptionalDouble.empty()));
        Map<String, OptionalDouble> settings;
        try (StitchgraphClient client = connection.createClient()) {
            settings = changes.isEmpty() ? client.readSettings() : client.changeSettings(changes);
        }
        if (output.isJson()) {
            output.printObject(json -> {
                for (Map.Entry<String, OptionalDouble> setting : settings.entrySet()) {
                    json.writeFieldName(setting.getKey());
                    json.writeRawValue(formatDays(setting.getValue(), "null"));
                }
            });
        } else {
            settings.forEach((name, days) -> output.printLine(name + "=" + formatDays(days, "default")));
        }
        output.flush();
        return 0;
    }

    private static String formatDays(OptionalDouble days, String emptyText) {
        return days.isPresent()
                ? BigDecimal.valueOf(days.getAsDouble()).stripTrailingZeros().toPlainString()
                : emptyText;
    }
}
