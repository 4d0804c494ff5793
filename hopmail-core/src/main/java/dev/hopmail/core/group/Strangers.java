package dev.hopmail.core.group;

import dev.hopmail.core.call.DepotStatus.Alert;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The hosts that remember another log of this depot, as after an operator has founded a cluster again and kept its hosts' folders.
 * Such a host is not heard, so it runs nothing and keeps its landmark. It halts nobody, since a stolen one could say the same.
 */
public final class Strangers {
    /** The kind of the alert while a cluster that awaits its founding has a host of an earlier one. */
    public static final String REMEMBERED = "host-remembers";

    private final GroupContext<?> context;
    private final ReplicatedLog log;
    private final Set<String> reported = new HashSet<>();

    /** The last host that showed a landmark while this log was empty. */
    private String witness = "";

    Strangers(GroupContext<?> context, ReplicatedLog log) {
        this.context = context;
        this.log = log;
    }

    boolean turnsAway(Link link, Testimony testimony) {
        if (link.peer().role() != Identity.Role.HOST || log.owns(testimony.seen())) {
            return false;
        }
        witness = log.elected() ? "" : link.peer().name();
        // A member that is being refilled knows no host's landmark.
        if (log.elected() && reported.add(link.peer().name())) {
            context.event(
                    "host-turned-away",
                    link.peer().name(),
                    "it remembers data that these servers never had. Run hopmail restore, or empty its data folder");
        }
        return true;
    }

    /** Emptied servers look new, but their hosts do not. */
    Stream<Alert> alerts() {
        return witness.isEmpty() || !log.status().awaitsFounding()
                ? Stream.empty()
                : Stream.of(
                        new Alert(
                                REMEMBERED,
                                witness,
                                "it remembers data that these empty servers lack, so the cluster is not new. See: hopmail restore --help"));
    }
}
