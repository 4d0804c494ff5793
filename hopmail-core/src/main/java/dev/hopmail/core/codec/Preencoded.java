package dev.hopmail.core.codec;

/** Stands in for an alternative of a union, and already has the bytes that its tag and its record would give. */
public abstract class Preencoded {
    protected abstract void copyTo(Out out);
}
