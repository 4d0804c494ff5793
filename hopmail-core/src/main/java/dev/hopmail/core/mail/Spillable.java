package dev.hopmail.core.mail;

/** Holds mail that the {@link Spiller} may ask it to move out of the heap. */
abstract class Spillable {
    /** Whether it is in the spiller's line. */
    boolean inLine;

    /** Spills about one run. Says false if it had nothing that is worth it, and never because the disk refused. */
    abstract boolean spillSome();

    /** False only if {@link #spillSome} would be. */
    abstract boolean maySpill();
}
