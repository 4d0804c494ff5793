package dev.hopmail.runtime.operate;

/**
 * How far a drain has come.
 *
 * @param empty the hosts that are known to be draining and to have no agents
 * @param agents those still on the hosts
 */
public record DrainProgress(int hosts, int empty, long agents) {
    /** Whether the hosts can be switched off without any agent noticing. */
    public boolean done() {
        return empty == hosts;
    }
}
