package dev.hopmail.core.group;

import java.util.function.LongSupplier;

/** What is left of the disk quota for backlog, on the server of a group that has least. {@link Headroom} keeps it up to date. */
public final class DiskRoom {
    private final LongSupplier proposed;
    private String server = "";
    private long quota = Long.MAX_VALUE / 2;
    private long used;

    DiskRoom(LongSupplier proposed) {
        this.proposed = proposed;
    }

    /** Starts a new round of {@link #consider}. */
    void reset(String name, long quotaBytes, long usedBytes) {
        server = name;
        quota = quotaBytes;
        used = usedBytes;
    }

    void consider(String name, long quotaBytes, long usedBytes) {
        if (quotaBytes - quotaBytes / 4 - usedBytes < quota - quota / 4 - used) {
            reset(name, quotaBytes, usedBytes);
        }
    }

    public long quota() {
        return quota;
    }

    /** What may be added before only one such part of the quota is left. */
    public long roomAbove(int part) {
        return reportedRoomAbove(part) - proposed.getAsLong();
    }

    /** The same without what has only been proposed, which changes with each entry. */
    public long reportedRoomAbove(int part) {
        return quota - quota / part - used;
    }

    public boolean isShort() {
        return roomAbove(4) < 0;
    }

    /** For a refusal or an alert. */
    public String shortage() {
        return server + " is short of disk for waiting mail, with " + (used >> 20) + " MiB of its quota of "
                + (quota >> 20) + " MiB in use";
    }
}
