package dev.hopmail.core.group;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The hosts that remember another log of this depot, or a later era, as when every server's disk has been emptied. Such a host is
 * not heard, so it runs nothing and keeps its landmark. It halts nobody else, since a stolen one could say the same.
 * But while most of the cluster's hosts say so, clients are refused.
 */
final class Strangers {
    /** Earlier releases show the landmarks of past eras too. */
    private static final int LEVEL_OF_HOSTS_THAT_TELL_ERAS = 7;

    private static final long MEMORY_NANOS = 10_000_000_000L;

    static final ServerAnswer.Refused REFUSAL = new ServerAnswer.Refused(
            Problem.HALTED,
            "the cluster serves nothing until a restore, since most hosts remember data that its servers have lost");

    private final Env env;
    private final ReplicatedLog log;
    private final Map<String, Long> heardAt = new TreeMap<>();
    private long laterDials;

    Strangers(Env env, ReplicatedLog log) {
        this.env = env;
        this.log = log;
        this.laterDials = env.eras().laterDials();
    }

    boolean turnsAway(Link link, Testimony testimony) {
        boolean stranger = link.peer().role() == Identity.Role.HOST
                && link.peerRelease().newest() >= LEVEL_OF_HOSTS_THAT_TELL_ERAS
                && !log.owns(testimony.seen());
        // A member that is being refilled knows no host's landmark.
        if (stranger && log.elected()) {
            heardAt.put(link.peer().name(), env.nanos());
        }
        return stranger;
    }

    /** Only that depot's own hosts count, so that one stolen key counts once. */
    int count(Topology topology, int depot) {
        review();
        if (heardAt.isEmpty() || env.levels().current() < LEVEL_OF_HOSTS_THAT_TELL_ERAS) {
            return 0;
        }
        return (int) topology.district(depot).stream()
                .filter(host -> heardAt.containsKey(host.name()))
                .count();
    }

    /** A host of a later era is refused at its greeting, and reaches no member. */
    private void review() {
        long dials = env.eras().laterDials();
        if (dials != laterDials) {
            env.eras().laterHostsSince(laterDials).forEach(host -> heardAt.put(host, env.nanos()));
            laterDials = dials;
        }
        heardAt.values().removeIf(at -> env.nanos() - at > MEMORY_NANOS);
    }

    /** One for them all. */
    List<DepotStatus.Alert> alerts() {
        review();
        return heardAt.keySet().stream()
                .limit(1)
                .map(host -> new DepotStatus.Alert(
                        "begun-anew",
                        host,
                        "it remembers data that its depot's servers have lost altogether. Such hosts (" + heardAt.size()
                                + ") run nothing until hopmail restore: see \"When a group halts\" in"
                                + " docs/operating/troubleshooting.md"))
                .toList();
    }
}
