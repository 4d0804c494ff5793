package dev.hopmail.core.link;

import dev.hopmail.core.node.Frame;

/** What a link's two ends say of levels, which no node sees. */
sealed interface LinkLevel extends Frame {
    /** Its sender has reached that level. It is a label with no frame behind it, and goes ahead of all later frames. */
    record Reached(int level) implements LinkLevel {}

    /** Stands for a call that needs a level which its receiver has not reached, and may not even know. */
    record EarlyCall(long id, int level) implements LinkLevel {}
}
