package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Has the district's hosts fetch a staged bundle, and knows which of the fleet's hosts lack the active one. An agent that
 * arrived at one of those would wait for the jar, so it had better run on where it is.
 */
public final class Deploys {
    private static final long TELL_NANOS = 1_000_000_000;
    /** How long a question or a list holds without being repeated. By then a late host's own beats say that it is. */
    private static final long LAPSE_NANOS = 5_000_000_000L;

    private record Topic(int depot, long version) {}

    private record Late(Set<String> hosts, long heardNanos) {}

    private final GroupContext<?> context;
    private final Uplinks uplinks;
    private final Map<Topic, Late> lists = new HashMap<>();
    private final Set<String> haveStaged = new HashSet<>();
    private long staged;
    private long askedNanos;
    private long toldNanos;

    public Deploys(GroupContext<?> context, Uplinks uplinks) {
        this.context = context;
        this.uplinks = uplinks;
        this.toldNanos = context.env().nanos();
    }

    public void fetch(long version) {
        if (version != staged) {
            staged = version;
            haveStaged.clear();
        }
        askedNanos = context.env().nanos();
        List<Uplinks.Uplink> live = uplinks.heard();
        List<Uplinks.Uplink> lacking = live.stream().filter(this::lacksStaged).toList();
        lacking.forEach(uplink -> uplink.link.send(new DepotFrame.Prefetch(version)));
        context.tellMembers(
                ClusterMap.ROSTER, new RosterFrame.Fetched(version, live.size() - lacking.size(), live.size()));
    }

    private boolean lacksStaged(Uplinks.Uplink uplink) {
        return !haveStaged.contains(uplink.host);
    }

    public void prefetched(String host, long version) {
        if (version == staged) {
            haveStaged.add(host);
        }
    }

    public void heard(int depot, RosterFrame.Lacking lacking) {
        Topic topic = new Topic(depot, lacking.version());
        if (lacking.hosts().isEmpty()) {
            lists.remove(topic);
        } else {
            lists.put(topic, new Late(Set.copyOf(lacking.hosts()), context.env().nanos()));
        }
    }

    /** Whether that host is thought to lack the active bundle. */
    public boolean isLate(ClusterMap.Host host) {
        Late late = lists.get(new Topic(host.depot(), context.topology().map().bundle()));
        return late != null && late.hosts().contains(host.name());
    }

    /** The list for a staged bundle goes out before it is needed, since all depots hear of the activation at once. */
    public void tick() {
        long now = context.env().nanos();
        if (now - toldNanos < TELL_NANOS) {
            return;
        }
        toldNanos = now;
        if (now - askedNanos > LAPSE_NANOS) {
            staged = 0;
        }
        lists.values().removeIf(late -> now - late.heardNanos() > LAPSE_NANOS);
        long active = context.topology().map().bundle();
        if (staged != 0) {
            tell(staged, this::lacksStaged);
        }
        if (staged != active) {
            tell(active, uplink -> uplink.codeLateSeconds > 0);
        }
    }

    private void tell(long version, Predicate<Uplinks.Uplink> lacks) {
        List<String> hosts = uplinks.heard().stream()
                .filter(lacks)
                .map(uplink -> uplink.host)
                .toList();
        if (hosts.isEmpty() && !lists.containsKey(new Topic(context.group(), version))) {
            return;
        }
        RosterFrame.Lacking lacking = new RosterFrame.Lacking(version, hosts);
        heard(context.group(), lacking);
        context.topology().depots().stream()
                .filter(depot -> depot != context.group())
                .forEach(depot -> context.send(depot, lacking));
    }
}
