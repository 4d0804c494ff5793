package dev.hopmail.verify.load;

/** What a run's faults did to the hosts' clocks. */
public interface HostClocks {
    /** For a cluster whose clocks are not the check's to set. */
    HostClocks UNTOUCHED = new HostClocks() {
        @Override
        public boolean wasAhead(String host, long millis) {
            return false;
        }

        @Override
        public void advanceClocks() {}
    };

    /** Whether a fault had that host's clock ahead for a turn that ran at that true time. */
    boolean wasAhead(String host, long millis);

    /** Sets every host's clock as far ahead as any has been, so that the timers that were set by it fall due. */
    void advanceClocks();
}
