package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.StoredEntry;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The senders that a pass counts as one. A device that restarts, each broadcast and each run of the command line go on under a
 * new name once their earlier mail is saved, and so rely on the mailbox's order.
 */
record SenderKin(Resident agent) {
    private static final String SOURCES = "@";

    /** A message that none of those senders' kin has sent, with nothing of its own kin ahead of it. */
    @Nullable
    StoredEntry oldestBeside(Set<String> senders, boolean thorough) {
        Set<String> waiting = senders.stream().map(this::kinOf).collect(Collectors.toSet());
        StoredEntry next = agent.mailbox()
                .oldestNotFrom(senders, sender -> !waiting.contains(kinOf(sender)) && canSeekKin(sender), thorough);
        if (next == null || kinOf(next.peer()).equals(next.peer())) {
            return next;
        }
        // A run that was not read may have an older one.
        String kin = kinOf(next.peer());
        if (!kin.equals(SOURCES)) {
            return agent.mailbox().oldestWhose(sender -> kinOf(sender).equals(kin));
        }
        Set<String> sources = new HashSet<>();
        agent.sources.forEach((source, _) -> sources.add("@" + source));
        return agent.mailbox().oldestFromAny(sources);
    }

    /** Only sources' names are known, so other kin are sought in every run on disk. */
    private boolean canSeekKin(String sender) {
        String kin = kinOf(sender);
        return kin.equals(sender) || kin.equals(SOURCES) || agent.mailbox().canBeReadThrough();
    }

    private String kinOf(String sender) {
        if (!sender.startsWith("@")) {
            return sender.startsWith(Names.BROADCASTS) ? Names.BROADCASTS : sender;
        } else if (agent.sources.containsKey(sender.substring(1))) {
            return SOURCES;
        }
        int lane = sender.indexOf('/') + 1;
        return lane > 0 && sender.startsWith(Names.ONE_RUNS_LANE, lane)
                ? sender.substring(0, lane) + Names.ONE_RUNS_LANE
                : sender;
    }
}
