package dev.hopmail.runtime.operate;

/**
 * How far a drain has come.
 *
 * @param empty the hosts that are known to be draining and to run no agents
 * @param agents those that still run on the hosts
 * @param parked those that asked to stay, and handle nothing until the drain is undone or they are moved
 */
public record DrainProgress(int hosts, int empty, long agents, long parked) {
    /** Whether the hosts can be switched off without interrupting any agent. */
    public boolean done() {
        return empty == hosts;
    }
}
