package dev.hopmail.runtime.disk;

/** Where a record is in the write-ahead log. */
record Place(long segment, long offset, int bytes) {}
