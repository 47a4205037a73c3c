package io.stitchgraph.platform;

/** Locates a single inverted bit from the syndrome of a CRC: the stored checksum XOR the computed one. */
public enum CrcPolynomial {
    CRC32(0xEDB88320),
    CRC32C(0x82F63B78);

    private final int reflectedBits;

    CrcPolynomial(int reflectedBits) {
        this.reflectedBits = reflectedBits;
    }

    /**
     * Inverts the bit of bytes[0, length) that explains syndrome, or returns false if none does. Other damage has such a
     * syndrome with a probability of 8 * length / 2^32, so the caller must confirm the result independently.
     */
    public boolean correctBit(byte[] bytes, int length, int syndrome) {
        int remainder = 1;
        for (long bitIndex = (long) length * Byte.SIZE - 1; bitIndex >= 0; bitIndex--) {
            remainder = (remainder >>> 1) ^ (-(remainder & 1) & reflectedBits);
            if (remainder == syndrome) {
                bytes[(int) (bitIndex / Byte.SIZE)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
                return true;
            }
        }
        return false;
    }
}
