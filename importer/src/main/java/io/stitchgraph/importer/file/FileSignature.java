package io.stitchgraph.importer.file;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * The binary formats that an input's first bytes identify. The detection in Commons Compress is not used, because it
 * takes text that starts with "070701" for cpio and with "x^" for zlib.
 */
enum FileSignature {
    GZIP("gzip", "\\x1f\\x8b"),
    ZLIB("zlib", "\\x78[\\x01\\x9c\\xda]"),
    BZIP2("bzip2", "BZh[1-9](1AY&SY|\\x17rE8P\\x90)"),
    XZ("xz", "\\xfd7zXZ\\x00"),
    ZSTD("Zstandard", "\\x28\\xb5\\x2f\\xfd|[\\x50-\\x5f]\\x2a\\x4d\\x18"),
    LZ4("LZ4", "\\x04\\x22\\x4d\\x18"),
    SNAPPY("Snappy", "\\xff\\x06\\x00\\x00sNaPpY"),
    ZIP("zip", "PK(\\x03\\x04|\\x05\\x06)"),
    SEVEN_ZIP("7z", "7z\\xbc\\xaf\\x27\\x1c"),
    TAR("tar", ".{257}ustar(\\x00|  \\x00)"),
    PARQUET("Parquet", "PAR1[\\x00-\\x08\\x15]"),
    ORC("ORC", "ORC[\\x00-\\x08\\x11]|ORC\\n[\\x00-\\x1f]"),
    AVRO("Avro", "Obj\\x01"),
    ARROW("Arrow or Feather", "ARROW1\\x00|FEA1\\x00|\\xff\\xff\\xff\\xff"),
    EXCEL("an Excel 97 workbook", "\\xd0\\xcf\\x11\\xe0"),
    SQLITE("an SQLite database", "SQLite format 3\\x00"),
    PICKLE("a Python pickle", "\\x80[\\x02-\\x05]"),
    NUMPY("a NumPy array", "\\x93NUMPY"),
    RAR("a RAR archive", "Rar!\\x1a\\x07"),
    PDF("PDF", "%PDF-"),
    TEXT("text", "");

    private static final int MAX_LENGTH = 265;

    private final String description;
    private final Pattern start;

    FileSignature(String description, String start) {
        this.description = description;
        this.start = Pattern.compile(start, Pattern.DOTALL);
    }

    /** Leaves the position of stream unchanged. */
    static FileSignature detect(BufferedInputStream stream) throws IOException {
        stream.mark(MAX_LENGTH);
        var bytes = new StringBuilder();
        for (int value; bytes.length() < MAX_LENGTH && (value = stream.read()) >= 0; ) {
            bytes.append((char) value);
            if (value == '\n' && stream.available() == 0) {
                break; // The next line of a feed can be far away, and no binary format pauses after a line.
            }
        }
        stream.reset();
        for (FileSignature signature : values()) {
            if (signature.start.matcher(bytes).lookingAt()) {
                return signature;
            }
        }
        return TEXT;
    }

    String getDescription() {
        return description;
    }
}
