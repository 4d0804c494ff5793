package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** Stored bytes are not what was written. */
final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    DamageException(String message) {
        super(message);
    }

    /** Whether a read's failure means lost data. A file that cannot be opened, say for want of descriptors, has lost none. */
    static boolean isDamage(IOException e) {
        return e instanceof NoSuchFileException || !(e instanceof FileSystemException);
    }
}
