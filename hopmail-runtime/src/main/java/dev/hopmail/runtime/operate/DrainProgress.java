package dev.hopmail.runtime.operate;

/**
 * How far a drain has come.
 *
 * @param empty the hosts that are known to be draining and to run no agents
 * @param agents those that still run on the hosts
 * @param parked those that asked to stay, and handle nothing until the drain is undone or they are moved
 * @param unknown the hosts whose depot has no leader, and whose agents are therefore not counted
 */
public record DrainProgress(int hosts, int empty, long agents, long parked, int unknown) {
    /** The agents that are still to go, in words. */
    public String agentsLeft() {
        return unknown == 0 ? agents + " agents" : "an unknown number of agents";
    }

    /** Whether the hosts can be switched off without interrupting any agent. */
    public boolean done() {
        return empty == hosts;
    }
}
