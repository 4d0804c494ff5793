package dev.hopmail.core.group;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.Checks;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The hosts that remember another log of this depot, or a later era, as when every server's disk has been emptied. Such a host is
 * not heard, so it runs nothing and keeps its landmark. It halts nobody else, since a stolen one could say the same.
 * But once most of the hosts that are heard say so, clients are refused. The log keeps their number, so that neither their
 * silence nor an election ends that, but only as many other hosts.
 */
final class Strangers {
    /** Earlier releases show the landmarks of past eras too. */
    private static final int LEVEL_OF_HOSTS_THAT_TELL_ERAS = 7;

    private static final long MEMORY_NANOS = 10_000_000_000L;

    static final ServerAnswer.Refused REFUSAL = new ServerAnswer.Refused(
            Problem.HALTED,
            "the cluster serves nothing until a restore, since most hosts that it has heard remember data that its servers have lost");

    private final Env env;
    private final ReplicatedLog log;
    private final Map<String, Long> heardAt = new TreeMap<>();
    /** Oldest first. */
    private final Map<String, Long> admittedAt = new LinkedHashMap<>(16, 0.75f, true);

    private long laterDials;

    Strangers(Env env, ReplicatedLog log) {
        this.env = env;
        this.log = log;
        this.laterDials = env.eras().laterDials();
    }

    boolean turnsAway(Link link, Testimony testimony, Topology topology, int depot) {
        boolean stranger = link.peer().role() == Identity.Role.HOST
                && link.peerRelease().newest() >= LEVEL_OF_HOSTS_THAT_TELL_ERAS
                && !log.owns(testimony.seen());
        // A member that is being refilled knows no host's landmark.
        if (stranger && log.elected() && answersFor(topology, depot, link.peer().name())) {
            heardAt.put(link.peer().name(), env.nanos());
        } else if (!stranger && link.peer().role() == Identity.Role.HOST) {
            admittedAt.put(link.peer().name(), env.nanos());
        }
        return stranger;
    }

    /** One depot for each host, so that a stolen key counts once. Emptied servers have forgotten the hosts that were added. */
    private static boolean answersFor(Topology topology, int depot, String name) {
        ClusterMap.Host host = topology.host(name);
        return host != null
                ? host.depot() == depot
                : !topology.removedHost(name) && topology.depots().indexOf(depot) == 0;
    }

    /** How many other hosts it has lately heard. */
    int admitted() {
        long now = env.nanos();
        for (Iterator<Long> oldest = admittedAt.values().iterator();
                oldest.hasNext() && now - oldest.next() > MEMORY_NANOS; ) {
            oldest.remove();
        }
        return env.levels().current() < LEVEL_OF_HOSTS_THAT_TELL_ERAS ? 0 : admittedAt.size();
    }

    int count(Topology topology, int depot) {
        review();
        if (heardAt.isEmpty() || env.levels().current() < LEVEL_OF_HOSTS_THAT_TELL_ERAS) {
            return 0;
        }
        return (int) heardAt.keySet().stream()
                .filter(host -> answersFor(topology, depot, host))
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

    /** Takes the counts of all depots. Only while leading. */
    void weigh(int strangers, int others) {
        Checks checks = log.checks();
        int most = Math.max(strangers, checks.strangers());
        int kept = most > others ? most : 0;
        if (kept != checks.strangers() && env.levels().current() >= LEVEL_OF_HOSTS_THAT_TELL_ERAS) {
            log.record(checks.withStrangers(kept));
        }
    }

    /** Whether clients are refused. That may not have committed yet. */
    boolean prevail() {
        return log.checks().strangers() > 0;
    }

    /**
     * One for them all.
     *
     * @param forSilentOnes whether no depot hears any, and this one speaks for the cluster
     */
    List<DepotStatus.Alert> alerts(boolean forSilentOnes) {
        review();
        if (forSilentOnes && prevail()) {
            return List.of(alert("hosts", log.checks().strangers()));
        }
        return heardAt.keySet().stream()
                .limit(1)
                .map(host -> alert(host, heardAt.size()))
                .toList();
    }

    private static DepotStatus.Alert alert(String subject, int hosts) {
        return new DepotStatus.Alert(
                "begun-anew",
                subject,
                "the servers have lost all the data that some hosts remember. Such hosts (" + hosts
                        + ") run nothing until hopmail restore: see \"When every server has lost its data\" in"
                        + " docs/operating/troubleshooting.md");
    }
}
