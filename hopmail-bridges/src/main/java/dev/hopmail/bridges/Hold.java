package dev.hopmail.bridges;

/**
 * Keeps a record in its broker, with all later ones of the same {@code keeper}, until {@code release} is run. It must not
 * refer to the record, which may have left memory.
 */
record Hold(Object keeper, Runnable release) {}
