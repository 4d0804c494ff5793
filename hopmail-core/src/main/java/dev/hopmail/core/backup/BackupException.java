package dev.hopmail.core.backup;

/** A backup cannot be made or read. The message is for the operator, and names the file if one is at fault. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BackupException(String message) {
        super(message);
    }

    public BackupException(String message, Throwable cause) {
        super(message, cause);
    }
}
