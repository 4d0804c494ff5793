package dev.hopmail.runtime.disk;

/** Where a record is in the write-ahead log. */
record WalPosition(long segment, long offset, int bytes) {}
