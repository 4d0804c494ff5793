package dev.hopmail.client;

import dev.hopmail.api.NeedsLevel;

/** Why a call failed. The order is part of the wire format. */
public enum Problem {
    /** Malformed, or past a limit. */
    INVALID,
    /** The caller's identity does not allow it. */
    DENIED,
    UNKNOWN_AGENT,
    UNKNOWN_TYPE,
    UNKNOWN_HOST,
    NAME_TAKEN,
    RETIRED,
    /** A queue is full. Try again later. */
    OVERLOADED,
    /** The lane was closed, or opened again by someone else. */
    FENCED,
    /** An earlier number has not been saved yet. */
    OUT_OF_ORDER,
    /**
     * That number was saved with other content. With the status {@code UNKNOWN}, a release before 0.5.0 saved it, and
     * it may be the same message in another spelling.
     */
    NUMBER_REUSED,
    /** That number has left the lane's window, so its content and reply are forgotten. */
    TOO_OLD,
    /** The present state of things does not allow it, such as a skip for an agent that has not failed. */
    CONFLICT,
    /** No answer came in time. The call may or may not have taken effect. */
    TIMEOUT,
    /** The message was saved, but an operator skipped it, so it took no effect. */
    SKIPPED,
    /** The group has lost commits, and serves nothing until an operator restores the cluster. */
    HALTED,
    /** Records of a feed were trimmed before this reader had them. */
    GAP,
    /** The cluster has been restored since the caller learned where it stood. */
    WENT_BACK,
    /** The message was saved, and its agent rejected it. */
    @NeedsLevel(value = 6, earlier = "SKIPPED")
    REJECTED
}
