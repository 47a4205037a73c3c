package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.column.FieldShapes;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.format.InputText;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses text formats that are not tables by name, since their lines can split into plausible columns. */
public final class GraphFormats {
    /**
     * @param start matches the start of the text, after comment lines
     * @param extensions the extensions of the file name, for a format that need not have a signature
     */
    private record Format(String name, Pattern start, List<String> extensions) {
        Format(String name, String start, String extensions) {
            this(name, Pattern.compile(start, Pattern.CASE_INSENSITIVE), List.of(extensions.split("\\|")));
        }
    }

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
            new Format("UCINET DL", "dl[\\s,]+n\\s*=", "dl"),
            new Format("Cypher", ":begin\\b|(create|merge|match)\\s*\\(|unwind \\[", "cypher"),
            new Format("SQL", "(--.*\\n\\s*)*(insert into|create table|drop table) ", "sql"),
            new Format("Trivial Graph Format", "([0-9]+( .*)?\\n)++#\\n", "tgf"),
            new Format("an adjacency list", NEVER, "adjlist|adj|multiline_adjlist|lgl"),
            new Format("METIS", NEVER, "metis|graph"),
            new Format("Cytoscape SIF", NEVER, "sif"),
            new Format(
                    "a table that is formatted for display",
                    "(.*\\n){0,2}[ |+:]*-{3,}+[ |+:,;\\t]++-{3}[-|+:,; \\t]*\\n",
                    "md"),
            new Format("a list of tuples", "([(\\[][^,\\n]*+,.*[)\\]],?\\n)++\\z", "py"),
            new Format("a list of name=value pairs", "([a-z_]+=[^=\\s]+[ ,;\\t][a-z_]+=[^=\\s].*\\n)++\\z", "logfmt"),
            new Format("YAML or an adjacency list", "(---\\n)?( *(- )?[^\\s,;]+:( .*)?\\n)++\\z", "yaml|yml"),
            new Format("graph6", ">>(graph|sparse|digraph)6<<", "g6|s6"));

    private static final Pattern COMMENT_LINES = Pattern.compile("(\\s*+(#|//|%(?!%?MatrixMarket)).*+\\n)*+\\s*+");

    private static final Pattern EXTENSION = Pattern.compile("\\.(\\w+?)(\\.(gz|bz2|xz|zst|lz4))?$");

    private GraphFormats() {}

    /** With --format or --delimiter, the user has stated that the file is a table, so its name does not count. */
    public static void checkText(String name, InputText text, InputOptions options) throws InputException {
        String content = COMMENT_LINES.matcher(text.sample()).replaceFirst("");
        boolean usesName = options.format == null && options.delimiter == null;
        Matcher extension = EXTENSION.matcher(name.toLowerCase(Locale.ROOT));
        String namedFormat = usesName && extension.find() ? extension.group(1) : "";
        for (Format format : FORMATS) {
            if (format.start().matcher(content).lookingAt()
                    || format.extensions().contains(namedFormat)) {
                throw InputException.createFormatError(text.lineOffset() + 1, format.name());
            }
        }
    }

    /** An adjacency matrix has no signature, but its first row and its first column have the same names. */
    static void checkNotMatrix(List<Row> rows) throws InputException {
        Row first = rows.getFirst();
        List<String> rowNames =
                rows.stream().skip(1).map(row -> row.getField(0)).toList();
        List<String> columnNames = first.fields().subList(first.getField(0).isEmpty() ? 1 : 0, first.getWidth());
        int comparedCount = Math.min(rowNames.size(), columnNames.size());
        if (comparedCount > 1
                && rows.get(1).getWidth() == columnNames.size() + 1
                && rowNames.subList(0, comparedCount).equals(columnNames.subList(0, comparedCount))
                && rows.get(1).fields().stream().skip(1).allMatch(FieldShapes::isLiteral)) {
            throw InputException.createFormatError(first.lineNumber(), "an adjacency matrix");
        }
    }
}
