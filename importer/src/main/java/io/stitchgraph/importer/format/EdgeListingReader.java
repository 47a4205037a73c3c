package io.stitchgraph.importer.format;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.stitchgraph.importer.file.InputException;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.regex.Pattern;

/** Turns the one line that {@code neighbors --json} prints into a line of JSON for each edge. */
final class EdgeListingReader extends Reader {
    private static final Pattern START =
            Pattern.compile("\\{\"componentId\":(null|\"[^\"]*\"),\"size\":[0-9]+,\"edges\":\\[");

    private final JsonParser json;
    private Reader line = Reader.nullReader();
    private long edgeCount;

    EdgeListingReader(Reader listing) throws IOException {
        json = JsonLinesParser.JSON_FACTORY.createParser(listing);
    }

    static boolean isListing(String firstLine) {
        return START.matcher(firstLine).lookingAt();
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = line.read(buffer, offset, length);
        try {
            return count >= 0 || !readNextEdge() ? count : line.read(buffer, offset, length);
        } catch (JsonProcessingException e) {
            throw new InputException(edgeCount + 1, "the listing has " + JsonLinesParser.describeSyntaxError(e));
        }
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    /** Several listings may follow each other. An edge loses its version, with which it would be a line of an export. */
    private boolean readNextEdge() throws IOException {
        for (JsonToken token = json.nextToken();
                token != JsonToken.START_OBJECT || !isInsideEdges();
                token = json.nextToken()) {
            if (token == null) {
                return false;
            } else if (token == JsonToken.FIELD_NAME
                    && json.getParsingContext().getCurrentIndex() == 0
                    && !"componentId".equals(json.currentName())) {
                throw new InputException(
                        edgeCount + 1, "expected only listings; pass other lines in a file of their own");
            }
        }
        var text = new StringWriter();
        try (JsonGenerator edge = JsonLinesParser.JSON_FACTORY.createGenerator(text)) {
            edge.writeStartObject();
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                if (name.equals("version")) {
                    json.nextToken();
                } else {
                    edge.copyCurrentStructure(json);
                }
            }
        }
        edgeCount++;
        line = new StringReader(text + "\n");
        return true;
    }

    private boolean isInsideEdges() {
        return json.getParsingContext().getParent().inArray();
    }
}
