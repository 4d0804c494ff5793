package dev.hopmail.core.spool;

/** The numbers of a queue's next record. */
record Counter(long boot, long position) {
    static Counter after(SpooledEvent record) {
        return new Counter(record.boot(), record.position() + 1);
    }
}
