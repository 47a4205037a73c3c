package io.stitchgraph.client;

/**
 * A line of an export: a key that is blocked in the export's version. The key itself is not stored.
 *
 * @param hash the first 128 bits of the SHA-256 of the secret's 16 bytes and the key, in hexadecimal
 */
public record Block(String hash, String secret, long version) implements ExportRecord {}
