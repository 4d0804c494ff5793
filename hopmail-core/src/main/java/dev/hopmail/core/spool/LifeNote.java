package dev.hopmail.core.spool;

import dev.hopmail.core.source.SpoolLife;

/** Keeps a spool's {@link SpoolLife} in its machine's memory, where it lasts just as long as its queues' notes. */
final class LifeNote {
    private static final String NAME = "life";
    /** With this end, no release takes the note for a queue's. */
    private static final String END = "\0";

    private final SpoolDisk disk;
    private final long unused;
    private long life = SpoolLife.NONE;

    LifeNote(SpoolDisk disk, long unused) {
        this.disk = disk;
        this.unused = unused;
    }

    long get() {
        if (life == SpoolLife.NONE) {
            String noted = disk.notes().getOrDefault(NAME, "").replace(END, "");
            life = noted.matches("[0-9a-f]{1,16}") ? Long.parseUnsignedLong(noted, 16) : unused;
            disk.note(NAME, Long.toHexString(life) + END);
        }
        return life;
    }
}
