package dev.hopmail.api;

/** How the effect with this id ended. */
public record Outcome(String id, String device, Status status, String detail) {
    /** The order is part of the disk and wire formats. */
    public enum Status {
        CONFIRMED,
        /** It has not acted, and never will. */
        REFUSED,
        /** Its deadline passed, or may have while its whole depot was down, and no attempt can have reached the device. */
        EXPIRED,
        /** It may or may not have acted. Until an operator resolves it, this agent's later commands for the device wait, and other agents' are refused. */
        UNKNOWN
    }
}
