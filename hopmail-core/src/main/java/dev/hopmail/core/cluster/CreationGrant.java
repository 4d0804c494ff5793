package dev.hopmail.core.cluster;

/** Lets the sources of one client or host create agents of one type, under names with that prefix. */
public record CreationGrant(String sender, String type, String prefix) {
    public boolean covers(String caller, String agentType, String agent) {
        // Or a sender could use up the id of a broadcast that has yet to be made.
        boolean reserved = agent.startsWith(Names.BROADCASTS) && !prefix.startsWith(Names.BROADCASTS);
        return sender.equals(caller) && type.equals(agentType) && agent.startsWith(prefix) && !reserved;
    }
}
