package dev.hopmail.core.codec;

/** Bytes that are not a valid encoding. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }
}
