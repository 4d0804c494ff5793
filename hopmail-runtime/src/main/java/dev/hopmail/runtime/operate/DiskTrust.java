package dev.hopmail.runtime.operate;

/** What an operator has confirmed about the disks that are to be trusted. */
public enum DiskTrust {
    /** Nothing, so the order is refused with the {@link #RISK} if it would trust any. */
    UNCONFIRMED,
    /** Each has the last data that its server wrote. */
    CURRENT,
    /** Even one that is known to have lost part of its log is to count. */
    DESPITE_LOSS;

    /** To be followed by the way to confirm. */
    public static final String RISK = "if a disk was restored, replaced or rolled back, this loses acknowledged mail."
            + " So does starting a trusted server on an earlier data folder afterwards."
            + " Bring any missing server back if you can; otherwise";
}
