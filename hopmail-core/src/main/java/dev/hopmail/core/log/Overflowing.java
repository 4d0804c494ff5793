package dev.hopmail.core.log;

import java.util.function.Consumer;

/** A snapshot's source that makes chunks ahead of their turn, as its state changes, and cannot keep them all. */
public interface Overflowing {
    /** Sets where chunks go, in their order, that there is no room to keep. They are not pulled again. */
    void overflowTo(Consumer<byte[]> sink);
}
