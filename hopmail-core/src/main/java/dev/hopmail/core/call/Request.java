package dev.hopmail.core.call;

import dev.hopmail.core.node.Right;

/** What a call asks. Its kinds are listed in {@code wire/WireTypes}. */
public interface Request {
    /**
     * What a client needs for it. Each family decides in a switch without a default, so that no new request compiles until its
     * right is chosen. List that in {@code src/test/resources/rights.txt} too, by which a real cluster is tested.
     */
    Right right();

    /** What a client needs whose role lacks that right. */
    default Need need() {
        return Need.everywhere(right());
    }
}
