package dev.hopmail.core.log;

/** A member's term and its vote in it. A vote is for one boot of a candidate, so that boot's id names it; 0 is none. */
public record Ballot(long term, long votedForBoot) {
    public static final Ballot NONE = new Ballot(0, 0);
}
