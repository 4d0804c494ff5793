package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/** A counter's jump: the {@code missed} positions just below {@code position} never reached the agent. */
@Since(8)
public record Gap(Epoch epoch, long position, long missed) {
    /** For people, such as "positions 5 to 7 of boot a3". */
    public String text() {
        return (missed == 1 ? "position " : "positions " + (position - missed) + " to ")
                + (position - 1)
                + (epoch.isOnly() ? "" : " of " + epoch.text());
    }
}
