package dev.hopmail.core.depot.leader.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Holders;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.hold.HoldSet;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Lease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says where a depot has put its holds in force. It speaks for the leases that the depot has given: each one from before a
 * hold's commit began before this leader knew of that commit, and no later one is taken without the hold.
 */
final class HoldReports {
    private static final long LONGEST_LEASE_NANOS = Lease.outlastedNanos(Lease.MOST_EXTENSIONS);

    /** Whoever places a hold asks again and again, and must soon hear that it is in force. */
    private static final int MOST_IN_BRIEF = 1_000;

    /** A command with an attempt that may still land, whose agent came to this leader or left it at that time. */
    private record Open(String agent, Effects.Pending effect, long sinceNanos) {
        static Stream<Open> among(String agent, Stream<Effects.Pending> effects, long sinceNanos) {
            return effects.filter(effect -> !effect.act().read() && effect.mayStillLand())
                    .map(effect -> new Open(agent, effect, sinceNanos));
        }

        static Stream<Open> in(Parcel parcel, long sinceNanos) {
            return parcel.cargo() instanceof AgentImage agent
                    ? among(agent.name(), agent.effects().pending().stream(), sinceNanos)
                    : Stream.empty();
        }

        boolean isUnderWay() {
            return effect.attempts().holders().latest() != null;
        }

        /** Good enough for a count. */
        boolean isCovered(BiPredicate<String, String> covered) {
            return covered.test(effect.act().host(), effect.act().device());
        }

        String id() {
            return effect.act().id(agent, effect.number());
        }
    }

    private final GroupContext<DepotRecord> context;
    private final DepotState state;
    private final HostSessions hosts;
    private final long ledNanos;
    private final Map<String, Long> committedNanos = new HashMap<>();

    /** By id, oldest first. Depots are asked at different moments, so an agent on the move could be seen by neither. */
    private final SequencedMap<String, Open> departed = new LinkedHashMap<>();

    HoldReports(GroupContext<DepotRecord> context, DepotState state, HostSessions hosts) {
        this.context = context;
        this.state = state;
        this.hosts = hosts;
        this.ledNanos = context.env().nanos();
    }

    void changed(List<Hold> placed, List<Hold> released) {
        released.forEach(hold -> committedNanos.remove(hold.id()));
        placed.forEach(hold -> committedNanos.put(hold.id(), context.env().nanos()));
    }

    void shipped(Parcel parcel) {
        forgetDeparted();
        Open.in(parcel, context.env().nanos()).forEach(open -> departed.putLast(open.id(), open));
    }

    private void forgetDeparted() {
        while (!departed.isEmpty()
                && context.env().nanos() - departed.firstEntry().getValue().sinceNanos() > LONGEST_LEASE_NANOS) {
            departed.pollFirstEntry();
        }
    }

    /** About that hold, or about all for an empty id. */
    HoldAnswer.Standing standing(String id, boolean brief) {
        HoldSet asked = state.holds.book.active().only(id);
        BiPredicate<String, String> covered = coverage(asked);
        List<Open> open = asked.isEmpty() ? List.of() : open();
        // Those that are under way come first.
        List<HoldStatus.OpenAttempt> attempts = Stream.concat(
                        open.stream().filter(Open::isUnderWay), open.stream().filter(each -> !each.isUnderWay()))
                .flatMap(HoldReports::attemptsOf)
                .filter(attempt -> covered.test(attempt.host(), attempt.device()))
                .limit(brief ? MOST_IN_BRIEF + 1 : Long.MAX_VALUE)
                .toList();
        int listed = brief ? Math.min(MOST_IN_BRIEF, attempts.size()) : attempts.size();
        long omitted = listed == attempts.size()
                ? 0
                : Math.max(
                        1, open.stream().filter(each -> each.isCovered(covered)).count() - listed);
        long now = context.env().nanos();
        Topology topology = context.topology();
        long newestMap =
                state.cededHosts.values().stream().reduce(topology.map().version(), Math::max);
        return new HoldAnswer.Standing(
                asked.all().stream()
                        .map(hold -> new HoldAnswer.Aged(
                                hold, (now - committedNanos.getOrDefault(hold.id(), ledNanos)) / 1_000))
                        .toList(),
                asked.isEmpty() ? Map.of() : waitMicros(asked, covered, open),
                attempts.stream().limit(listed).distinct().toList(),
                asked.isEmpty() ? List.of() : elsewhere(asked, covered, brief),
                newestMap,
                topology.usedDepots(),
                state.holds.version(),
                (int) omitted);
    }

    private List<Open> open() {
        forgetDeparted();
        List<Open> open = new ArrayList<>();
        for (Resident agent : state.totals.directory.unusual()) {
            Open.among(agent.name, agent.effects.all(), AgentSession.of(agent).sinceNanos)
                    .forEach(open::add);
        }
        state.outbound.parcels().forEach(parcel -> Open.in(parcel, ledNanos).forEach(open::add));
        departed.values().stream()
                .filter(each -> state.agent(each.agent()) == null)
                .forEach(open::add);
        return open;
    }

    /** Every depot knows all the outcomes that have no host, so it names only some, besides those at a device that is held by name. */
    private List<HoldStatus.OpenAttempt> elsewhere(HoldSet holds, BiPredicate<String, String> covered, boolean brief) {
        Map<Boolean, List<UnknownOutcome>> particular = state.unknownOutcomes
                .after("")
                .filter(outcome -> !outcome.underWay()
                        && state.agent(outcome.agent()) == null
                        && covered.test(outcome.host(), outcome.device()))
                .limit(brief ? MOST_IN_BRIEF : Long.MAX_VALUE)
                .collect(Collectors.partitioningBy(outcome -> !outcome.host().isEmpty()
                        || holds.naming(outcome.device()).findAny().isPresent()));
        return Stream.concat(
                        particular.getOrDefault(true, List.of()).stream(),
                        particular.getOrDefault(false, List.of()).stream().limit(MOST_IN_BRIEF))
                .map(outcome -> new HoldStatus.OpenAttempt(
                        outcome.agent(),
                        outcome.id(),
                        outcome.host(),
                        outcome.connector(),
                        outcome.device(),
                        "its outcome is unknown, and a depot that may know more has not answered"))
                .toList();
    }

    /** By host and device. It searches the holds on places once for each host, and not for each attempt. */
    private BiPredicate<String, String> coverage(HoldSet holds) {
        Topology topology = context.topology();
        Map<String, Boolean> whole = new HashMap<>();
        return (host, device) -> whole.computeIfAbsent(
                        host, _ -> holds.naming("").anyMatch(hold -> topology.mayCover(hold.scope(), host)))
                || holds.naming(device).anyMatch(hold -> topology.mayCover(hold.scope(), host));
    }

    private Map<String, Long> waitMicros(HoldSet holds, BiPredicate<String, String> covered, List<Open> open) {
        Map<String, Long> waits = new TreeMap<>();
        // A hold on one host waits for no other.
        String only = holds.all().size() == 1 ? holds.all().getFirst().scope().host() : "";
        for (ClusterMap.Host host : context.topology().districtAndLeavers(context.group())) {
            if (!only.isEmpty() && !only.equals(host.name())) {
                continue;
            }
            HostSession session = hosts.find(host.name());
            if (session == null || !session.holds.inStep()) {
                waits.put(host.name(), Lease.outlastedNanos(0) / 1_000);
            }
        }
        for (Open each : open) {
            Effects.Attempts attempts = each.effect().attempts();
            Holders.Holder holder = attempts.holders().latest();
            if (holder != null
                    && covered.test(holder.host(), each.effect().act().device())
                    && !hasSynced(holder)) {
                long lease = Lease.outlastedNanos(attempts.putOffBefore());
                // Its lease may be from another depot, which had the agent until then.
                boolean inherited = context.env().nanos() - each.sinceNanos() <= lease;
                waits.merge(holder.host(), inherited ? Long.MAX_VALUE : lease / 1_000, Math::max);
            }
        }
        return waits;
    }

    /** Another process under its host's name cannot speak for it. */
    private boolean hasSynced(Holders.Holder holder) {
        HostSession session = hosts.find(holder.host());
        return session != null && session.holds.inStep() && session.boot() == holder.boot();
    }

    private static Stream<HoldStatus.OpenAttempt> attemptsOf(Open open) {
        Holders holders = open.effect().attempts().holders();
        Holders.Holder latest = holders.latest();
        List<HoldStatus.OpenAttempt> attempts = new ArrayList<>();
        if (latest != null) {
            attempts.add(attempt(open, latest.host(), HoldAnswer.UNDER_WAY));
        }
        for (Holders.Holder lost : holders.open()) {
            attempts.add(attempt(
                    open,
                    lost.equals(Holders.UNRECORDED) ? open.effect().act().host() : lost.host(),
                    "its host never answered, and may only be frozen. It may also wait in a proxy or gateway"));
        }
        // A shared command's earlier attempt may have left any host.
        boolean explained = holders.open().stream()
                .anyMatch(lost -> lost.host().equals(open.effect().act().host()));
        if (attempts.isEmpty() || (open.effect().uncertain() && !explained)) {
            attempts.add(attempt(
                    open, open.effect().act().host(), "it got no final answer, and may wait in a proxy or gateway"));
        }
        return attempts.stream();
    }

    private static HoldStatus.OpenAttempt attempt(Open open, String host, String why) {
        Action.Act act = open.effect().act();
        return new HoldStatus.OpenAttempt(open.agent(), open.id(), host, act.connector(), act.device(), why);
    }
}
