package dev.hopmail.runtime.disk;

import java.io.IOException;

/** Stored bytes are not what was written. */
final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    DamageException(String message) {
        super(message);
    }
}
