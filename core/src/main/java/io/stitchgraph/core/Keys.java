package io.stitchgraph.core;

import io.stitchgraph.platform.CorruptDataException;

/** The length limits of node keys, on which the record formats rely. */
public final class Keys {
    public static final int MAX_LENGTH = 256;

    private Keys() {}

    public static boolean isValidLength(long length) {
        return length >= 1 && length <= MAX_LENGTH;
    }

    /** Returns a decoded key length, after checking its range. */
    public static int checkLength(long length) {
        if (!isValidLength(length)) {
            throw new CorruptDataException("keyLength=" + length + " must be from 1 to " + MAX_LENGTH);
        }
        return (int) length;
    }
}
