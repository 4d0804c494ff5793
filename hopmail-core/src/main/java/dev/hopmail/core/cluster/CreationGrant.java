package dev.hopmail.core.cluster;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.node.Identity;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.UUID;

/**
 * Lets the sources of one client or host create agents of one type, under names with that prefix. A grant with a
 * {@code source} has neither, and instead lets it send under that source's name and every name below.
 */
public record CreationGrant(
        String sender, String type, String prefix, @Since(8) String source) {
    private static final String REMOVAL = "grant:";

    public CreationGrant(String sender, String type, String prefix) {
        this(sender, type, prefix, "");
    }

    public static CreationGrant ofSource(String sender, String source) {
        return new CreationGrant(sender, "", "", source);
    }

    public boolean coversSource(String caller, String name) {
        return !source.isEmpty() && sender.equals(caller) && new Identity(Identity.Role.SEND, source).owns(name);
    }

    /** What it allows, for the audit trail. */
    public String text() {
        return source.isEmpty() ? "create " + type + " as " + prefix + "*" : "send as " + source;
    }

    public boolean covers(String caller, String agentType, String agent) {
        // Or a sender could use up the id of a broadcast that has yet to be made.
        boolean reserved = agent.startsWith(Names.BROADCASTS) && !prefix.startsWith(Names.BROADCASTS);
        return sender.equals(caller) && type.equals(agentType) && agent.startsWith(prefix) && !reserved;
    }

    /** The entry of {@link ClusterMap#revoked} that takes it from the map of that version. It bars nobody. */
    public String removalFrom(long mapVersion) {
        return removalPrefix() + mapVersion;
    }

    public boolean removedBy(NavigableSet<String> entries) {
        String start = removalPrefix();
        String next = entries.ceiling(start);
        return next != null && next.startsWith(start);
    }

    public static boolean isRemoval(String entry) {
        return entry.startsWith(REMOVAL);
    }

    /** A digest, since names are long and entries are kept for good. */
    private String removalPrefix() {
        return REMOVAL
                + UUID.nameUUIDFromBytes(
                        String.join("\n", sender, type, prefix + source).getBytes(StandardCharsets.UTF_8))
                + ":";
    }

    /** Whether one of those entries revokes its client. It has only a name, so a host that took that would inherit it. */
    public boolean orphanedBy(Collection<String> entries, Topology topology) {
        return topology.host(sender) == null
                && entries.contains(ClusterMap.revocationOf(new Identity(Identity.Role.SEND, sender)));
    }
}
