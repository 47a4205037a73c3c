package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A blocking HTTP/1.1 client that can send arbitrary bytes. Strings are sent as one byte per char unless stated. */
final class RawClient {
    static final ObjectMapper JSON = new ObjectMapper();

    final Socket socket;
    private final InputStream input;

    /** headers has lower-case names. */
    record Response(int status, Map<String, String> headers, String body) {
        JsonNode parseJson() throws IOException {
            return JSON.readTree(body);
        }

        /** Asserts that this is an error with the given status and code, and returns its message. */
        String assertError(int expectedStatus, String expectedCode) throws IOException {
            assertThat(status).as(body).isEqualTo(expectedStatus);
            assertThat(headers).containsEntry("content-type", "application/json");
            assertThat(parseJson().at("/error/code").asText()).isEqualTo(expectedCode);
            return parseJson().at("/error/message").asText();
        }

        /** expectedJson uses single quotes. */
        void assertJson(String expectedJson) throws IOException {
            assertThat(status).as(body).isEqualTo(200);
            assertThat(parseJson()).isEqualTo(JSON.readTree(expectedJson.replace('\'', '"')));
        }
    }

    RawClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        input = new BufferedInputStream(socket.getInputStream());
    }

    static String formatHead(String method, String target, String... headers) {
        return method + " " + target + " HTTP/1.1\r\nHost: localhost\r\n"
                + Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining()) + "\r\n";
    }

    static String formatPostHead(String target, long contentLength, String... headers) {
        return formatHead(
                "POST",
                target,
                Stream.concat(
                                Stream.of("Content-Type: application/json", "Content-Length: " + contentLength),
                                Arrays.stream(headers))
                        .toArray(String[]::new));
    }

    /** json uses single quotes and is encoded as UTF-8. */
    static String formatPost(String target, String json, String... headers) {
        String body = new String(json.replace('\'', '"').getBytes(UTF_8), ISO_8859_1);
        return formatPostHead(target, body.length(), headers) + body;
    }

    Response get(String target, String... headers) throws IOException {
        return exchange(formatHead("GET", target, headers));
    }

    Response post(String target, String json, String... headers) throws IOException {
        return exchange(formatPost(target, json, headers));
    }

    Response exchange(String request) throws IOException {
        send(request);
        return readResponse();
    }

    void send(String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    }

    Response readHead() throws IOException {
        int status = Integer.parseInt(readLine().substring(9, 12));
        Map<String, String> headers = new HashMap<>();
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            int separatorIndex = line.indexOf(':');
            headers.put(
                    line.substring(0, separatorIndex).toLowerCase(Locale.ROOT),
                    line.substring(separatorIndex + 1).trim());
        }
        return new Response(status, headers, "");
    }

    Response readResponse() throws IOException {
        Response head = readHead();
        var body = new ByteArrayOutputStream();
        if (head.headers().containsKey("transfer-encoding")) {
            int length;
            do {
                length = Integer.parseInt(readLine(), 16);
                body.write(input.readNBytes(length));
                readLine();
            } while (length > 0);
        } else {
            body.write(input.readNBytes(Integer.parseInt(head.headers().getOrDefault("content-length", "0"))));
        }
        return new Response(head.status(), head.headers(), body.toString(UTF_8));
    }

    String readUntilClose() throws IOException {
        return new String(input.readAllBytes(), UTF_8);
    }

    private String readLine() throws IOException {
        var line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the server closed the connection");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
