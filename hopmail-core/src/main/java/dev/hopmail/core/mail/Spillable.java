package dev.hopmail.core.mail;

/** Holds mail that the {@link Spiller} may ask it to move out of the heap. */
abstract class Spillable {
    /** Whether it is in the spiller's line. */
    boolean inLine;

    /** Spills about one run. Says false if it had nothing that is worth it, and never because the disk refused. */
    abstract boolean spillSome();

    /**
     * While the disk refuses mail: moves one run's worth out of the arena, where a snapshot would have to copy it, to a run that
     * a snapshot can share. Says false if it has not that much.
     */
    boolean holdSome() {
        return false;
    }

    /** False only if {@link #spillSome} would be. */
    abstract boolean maySpill();
}
