package io.stitchgraph.server.platform;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.List;

/** Classifies the errors of file calls. The JDK gives no errno value, only its text in the process's locale. */
final class FileErrors {
    /**
     * ENOENT, EIO, ENOTDIR and EISDIR, and Linux's ELOOP, EBADE, ENODATA, ENOLINK, EBADMSG, EILSEQ,
     * ETIMEDOUT, EUCLEAN and EREMOTEIO.
     */
    private static final List<Integer> DAMAGE_ERROR_NUMBERS =
            List.of(2, 5, 20, 21, 40, 52, 61, 67, 74, 84, 110, 117, 121);

    /** ENFILE and EMFILE. */
    private static final List<Integer> DESCRIPTOR_ERROR_NUMBERS = List.of(23, 24);

    /** ENOSPC and Linux's EDQUOT. */
    private static final List<Integer> SPACE_ERROR_NUMBERS = List.of(28, 122);

    /** Higher errno values differ between Linux and macOS. */
    private static final int MAX_PORTABLE_ERROR_NUMBER = 34;

    private FileErrors() {}

    static boolean isDamage(IOException failure) {
        return failure instanceof NoSuchFileException
                || failure instanceof NotDirectoryException
                || hasErrorNumber(failure, DAMAGE_ERROR_NUMBERS);
    }

    static boolean isDescriptorShortage(IOException failure) {
        return hasErrorNumber(failure, DESCRIPTOR_ERROR_NUMBERS);
    }

    static boolean isOutOfSpace(IOException failure) {
        return hasErrorNumber(failure, SPACE_ERROR_NUMBERS);
    }

    /** Returns the error's text without the path. */
    static String getReason(IOException failure) {
        String reason = failure instanceof FileSystemException withPath ? withPath.getReason() : failure.getMessage();
        return reason == null ? failure.getClass().getSimpleName() : reason;
    }

    private static boolean hasErrorNumber(IOException failure, List<Integer> errorNumbers) {
        return errorNumbers.stream()
                .filter(errorNumber -> Libc.IS_LINUX || errorNumber <= MAX_PORTABLE_ERROR_NUMBER)
                .map(Libc::describeError)
                .anyMatch(getReason(failure)::contains);
    }
}
