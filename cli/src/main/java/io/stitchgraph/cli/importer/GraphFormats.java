package io.stitchgraph.cli.importer;

import java.util.List;
import java.util.regex.Pattern;

/** Refuses text formats that are not tables by name, since their lines can split into plausible columns. */
final class GraphFormats {
    /**
     * @param start matches the start of the text, after comment lines
     * @param extensions matches the file name's extension, for a format that need not have a signature
     */
    private record Format(String name, String start, String extensions) {}

    private static final String NEVER = "(?!)";
    private static final List<Format> FORMATS = List.of(
            new Format("Matrix Market", "%%?MatrixMarket", "mtx"),
            new Format("GraphML", "(?s)<.{0,500}?\\bgraphml\\b", "graphml"),
            new Format("GEXF", "(?s)<.{0,500}?\\bgexf\\b", "gexf"),
            new Format("XML or HTML", "<(\\?xml|!doctype|html)", "xml|html"),
            new Format(
                    "RDF", "@prefix |@base |PREFIX \\w*: |(<\\w+:[^>\\s]+>|_:\\w+) <[^>\\s]+> .* \\.\\n", "nt|nq|ttl"),
            new Format("GML", "((Creator|Version) .*\\n)*graph\\s*\\[", "gml"),
            new Format("Graphviz DOT", "(strict\\s+)?(di)?graph(\\s+(\\w+|\".*\"))?\\s*\\{", "dot|gv"),
            new Format("Pajek", "\\*(vertices|network|arcs|edges)\\b", "paj"),
            new Format("GDF", "(node|edge)def>", "gdf"),
            new Format("DIMACS", "(c( .*)?\\n)*p [a-z]+ [0-9]+ [0-9]+", "dimacs|gr"),
            new Format("LEDA", "LEDA\\.GRAPH", "leda"),
            new Format("UCINET DL", "dl[\\s,]+n\\s*=", NEVER),
            new Format("Cypher", ":begin\\b|(create|merge|match)\\s*\\(|unwind \\[", "cypher"),
            new Format("SQL", "(--.*\\n\\s*)*(insert into|create table|drop table) ", "sql"),
            new Format("Trivial Graph Format", "([0-9]+( .*)?\\n)++#\\n", "tgf"),
            new Format("an adjacency list", NEVER, "adjlist|adj|multiline_adjlist|lgl"),
            new Format("METIS", NEVER, "metis|graph"),
            new Format("Cytoscape SIF", NEVER, "sif"),
            new Format("graph6", ">>(graph|sparse|digraph)6<<", "g6|s6"));

    private static final Pattern COMMENT_LINES = Pattern.compile("(\\s*+(#|//|%(?!%?MatrixMarket)).*+\\n)*+\\s*+");

    private GraphFormats() {}

    /** With --format or --delimiter, the user has stated that the file is a table, so its name does not count. */
    static void checkText(String name, InputText text, InputOptions options) throws InputException {
        String content = COMMENT_LINES.matcher(text.sample()).replaceFirst("");
        boolean usesName = options.format == null && options.delimiter == null;
        for (Format format : FORMATS) {
            if (compilePattern(format.start()).matcher(content).lookingAt()
                    || (usesName
                            && compilePattern("\\.(" + format.extensions() + ")(\\.(gz|bz2|xz|zst|lz4))?$")
                                    .matcher(name)
                                    .find())) {
                throw createError(text.lineOffset() + 1, format.name());
            }
        }
    }

    static InputException createError(long lineNumber, String formatName) {
        return new InputException(
                lineNumber,
                "the file is " + formatName + ", which import does not read; convert it to CSV with the header"
                        + " source,target and one edge in each row");
    }

    private static Pattern compilePattern(String regex) {
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
    }
}
