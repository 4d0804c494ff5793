package dev.hopmail.bench.watch;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the members of the replicated groups for their status: who leads, what waits, and what they have counted. */
public final class Groups {
    private static final long ANSWER_MILLIS = 900;
    private static final String LEGS = "legs ";
    private static final String TURNS_ON = "turns on ";
    private static final String ELECTIONS = "elections";

    /** The members that lead, as of one round of questions. */
    public record Leaders(Map<Integer, MemberStatus> byGroup) {
        public @Nullable String of(int group) {
            MemberStatus status = byGroup.get(group);
            return status == null ? null : status.server();
        }
    }

    private record Member(int group, String server) {}

    private final ClientNode client;
    private final Set<String> stopped = ConcurrentHashMap.newKeySet();
    private final Map<Member, Map<String, Long>> lastCounts = new HashMap<>();
    private final Map<Member, MemberStatus> latest = new ConcurrentHashMap<>();
    private final Map<Integer, Long> terms = new HashMap<>();
    private final Map<String, Long> totals = new HashMap<>();
    private volatile Topology topology;
    private volatile Leaders leaders = new Leaders(Map.of());
    private volatile List<String> stalls = List.of();

    public Groups(ClientNode client, ClusterMap map) {
        this.client = client;
        topology = new Topology(map);
    }

    public Topology topology() {
        return topology;
    }

    public synchronized void setTopology(Topology newer) {
        if (newer.map().version() > topology.map().version()) {
            topology = newer;
        }
    }

    /** Members move by themselves, off a weak server or to a new one. The answer serves a later refresh. */
    private void askForMap() {
        List<ClusterMap.Server> servers = topology.map().servers();
        String server =
                servers.get(ThreadLocalRandom.current().nextInt(servers.size())).name();
        if (!stopped.contains(server)) {
            var _ = client.callMember(
                            server,
                            Link.SUPERVISOR,
                            new ServerRequest.GetMap(topology.map().version()))
                    .thenAccept(answer -> {
                        if (answer instanceof ServerAnswer.CurrentMap(ClusterMap map)) {
                            setTopology(new Topology(map));
                        }
                    });
        }
    }

    /** Stopped processes are not asked. */
    public void setStopped(Collection<String> processes, boolean nowStopped) {
        if (nowStopped) {
            stopped.addAll(processes);
        } else {
            stopped.removeAll(processes);
        }
    }

    /** As of the last refresh. */
    public Leaders leaders() {
        return leaders;
    }

    /** What groups said that they were waiting for, at the last refresh. */
    public List<String> stalls() {
        return stalls;
    }

    /** A quick look, which goes without the members that are slow to answer. */
    public Leaders refresh() {
        askForMap();
        List<CompletableFuture<@Nullable Answer>> answers = new ArrayList<>();
        for (ClusterMap.Group group : topology.map().groups()) {
            // One that is leaving may still lead.
            Stream.concat(group.members().stream(), group.leaving().stream())
                    .filter(server -> !stopped.contains(server))
                    .forEach(server -> answers.add(client.callMember(server, group.id(), new ServerRequest.GetStatus())
                            .orTimeout(ANSWER_MILLIS, TimeUnit.MILLISECONDS)
                            .<@Nullable Answer>handle((answer, _) -> answer)));
        }
        return take(answers.stream()
                .map(CompletableFuture::join)
                .filter(MemberStatus.class::isInstance)
                .map(MemberStatus.class::cast)
                .toList());
    }

    /**
     * A look for which every leader's answer counts. Among hundreds of servers one is always slow, so it waits as
     * {@code hopmail status} does: for as long as answers keep coming. {@code patient} must not time its calls out sooner.
     */
    public Leaders callRoll(ClientNode patient) {
        askForMap();
        return take(patient.status(topology.map()).exceptionally(_ -> List.of()).join());
    }

    private Leaders take(List<MemberStatus> statuses) {
        Map<Integer, MemberStatus> found = new TreeMap<>();
        Set<String> waits = new TreeSet<>();
        for (MemberStatus status : statuses) {
            if (status.leading()) {
                found.merge(
                        status.group(),
                        status,
                        (one, other) -> one.log().term() > other.log().term() ? one : other);
            }
            if (!status.log().waitingFor().isEmpty()) {
                waits.add("group " + status.group() + " waits: " + status.log().waitingFor());
            }
            latest.put(new Member(status.group(), status.server()), status);
        }
        Leaders seen = new Leaders(found);
        stalls = List.copyOf(waits);
        leaders = seen;
        return seen;
    }

    /** All members' counts since the start, as of the last refresh. What a member counted just before it died is missed. */
    public synchronized Counts counts() {
        latest.forEach((member, status) -> {
            terms.merge(member.group(), status.log().term(), Math::max);
            Map<String, Long> now = new HashMap<>(status.counters());
            List<Long> legs =
                    status.depot() == null ? List.of() : status.depot().legs();
            IntStream.range(0, legs.size()).forEach(i -> now.put(LEGS + i, legs.get(i)));
            now.put(TURNS_ON + member.server(), now.getOrDefault(Counter.TURNS.name(), 0L));
            Map<String, Long> last = lastCounts.computeIfAbsent(member, _ -> new HashMap<>());
            String entries = Counter.LOG_ENTRIES.name();
            if (now.getOrDefault(entries, 0L) < last.getOrDefault(entries, 0L)) {
                last.clear();
            }
            now.forEach((name, count) -> {
                totals.merge(name, Math.max(0, count - last.getOrDefault(name, 0L)), Long::sum);
                last.merge(name, count, Math::max);
            });
        });
        totals.put(ELECTIONS, terms.values().stream().mapToLong(Long::longValue).sum());
        return new Counts(Map.copyOf(totals));
    }

    /** Counters by name. */
    public record Counts(Map<String, Long> byName) {
        public long of(Counter counter) {
            return byName.getOrDefault(counter.name(), 0L);
        }

        /** New terms in all groups, so a handover and a failed election count too. */
        public long elections() {
            return byName.getOrDefault(ELECTIONS, 0L);
        }

        /** By server, the turns that its leaders committed. */
        public Map<String, Long> turnsByServer() {
            Map<String, Long> turns = new TreeMap<>();
            byName.forEach((name, count) -> {
                if (name.startsWith(TURNS_ON)) {
                    turns.put(name.substring(TURNS_ON.length()), count);
                }
            });
            return turns;
        }

        /** How many messages landed after 0, 1, 2, … legs. */
        public List<Long> legs() {
            int most = byName.entrySet().stream()
                    .filter(entry -> entry.getKey().startsWith(LEGS) && entry.getValue() > 0)
                    .mapToInt(entry -> Integer.parseInt(entry.getKey().substring(LEGS.length())))
                    .max()
                    .orElse(-1);
            return IntStream.rangeClosed(0, most)
                    .mapToObj(i -> byName.getOrDefault(LEGS + i, 0L))
                    .toList();
        }

        public Counts since(Counts earlier) {
            Map<String, Long> rise = new HashMap<>(byName);
            earlier.byName.forEach((name, count) -> rise.merge(name, -count, Long::sum));
            return new Counts(rise);
        }
    }
}
