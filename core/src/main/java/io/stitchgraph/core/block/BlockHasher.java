package io.stitchgraph.core.block;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Computes the first 128 bits of the SHA-256 of a secret and a key. Exports have such hashes, so the function must not
 * change. One thread at a time may use it.
 */
public final class BlockHasher {
    private final MessageDigest digest;
    private final ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES);

    public BlockHasher() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JVM lacks SHA-256", e);
        }
    }

    public BlockHash hashKey(BlockHash secret, byte[] key) {
        digest.update(
                buffer.clear().putLong(secret.high()).putLong(secret.low()).array());
        ByteBuffer hash = ByteBuffer.wrap(digest.digest(key));
        return new BlockHash(hash.getLong(), hash.getLong());
    }
}
