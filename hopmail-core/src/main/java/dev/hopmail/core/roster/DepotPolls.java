package dev.hopmail.core.roster;

import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Asks depots, before the roster decides an order that could take a device from under a hold, an unknown outcome or a spool's
 * backlog. Depots know of those first, and the roster may never.
 */
final class DepotPolls {
    /** With the wait before the decision, this is still under the time that a command waits by default. */
    private static final long HAND_OVER_NANOS = 1_500_000_000;

    private final GroupContext<?> context;
    private final List<DepotPoll> open = new ArrayList<>();

    DepotPolls(GroupContext<?> context) {
        this.context = context;
    }

    /** It asks nobody for an order that needs no depot's word. {@link #end} it once the order has been decided. */
    DepotPoll begin(RosterState state, Request change) {
        Topology topology = state.topology();
        return switch (change) {
            case RosterRequest.AssignDevices assign -> aboutDevices(state, assign.devices(), assign.host());
            case RosterRequest.UnassignDevices unassign -> aboutDevices(state, unassign.devices(), "");
            case RosterRequest.RemoveHosts remove ->
                begin(depotsOf(topology, remove.hosts().stream()), List.of(), List.of());
            case RosterRequest.AddHosts add ->
                begin(
                        add.hosts().stream()
                                .filter(host -> topology.host(host.name()) == null)
                                .map(ClusterMap.Host::region)
                                .distinct()
                                .map(region -> DeviceGuards.depotsOfRegion(topology, region))
                                .filter(depots -> !depots.isEmpty()),
                        List.of(),
                        List.of());
            default -> none();
        };
    }

    DepotPoll none() {
        return new DepotPoll(context, List.of(), List.of(), List.of());
    }

    private DepotPoll aboutDevices(RosterState state, List<String> named, String heir) {
        List<String> devices = named.stream()
                .filter(device -> !state.register.hostOf(device).equals(heir))
                .toList();
        Topology topology = state.topology();
        if (devices.isEmpty() || (!heir.isEmpty() && topology.host(heir) == null)) {
            return none();
        } else if (devices.stream()
                .anyMatch(device -> state.register.hostOf(device).isEmpty())) {
            // Any host may have had it.
            return begin(topology.usedDepots().stream().map(Set::of), devices, List.of());
        }
        return begin(
                depotsOf(
                        topology,
                        Stream.concat(Stream.of(heir), devices.stream().map(state.register::hostOf))),
                devices,
                List.of());
    }

    private static Stream<Set<Integer>> depotsOf(Topology topology, Stream<String> hosts) {
        return hosts.distinct()
                .flatMap(name -> Stream.ofNullable(topology.host(name)))
                .flatMap(host -> DepotPoll.depotsOf(host).stream())
                .map(Set::of);
    }

    private DepotPoll begin(Stream<Set<Integer>> wanted, List<String> devices, List<UnknownOutcome> inherited) {
        DepotPoll poll = new DepotPoll(context, wanted.distinct().toList(), devices, inherited);
        open.add(poll);
        return poll;
    }

    /** Runs {@code then} once the depots of a device's new host have the unknown outcomes that the poll found at it. */
    void end(RosterState state, Request change, DepotPoll poll, Runnable then) {
        open.remove(poll);
        if (change instanceof RosterRequest.AssignDevices assign) {
            List<UnknownOutcome> inherited = poll.inherited.stream()
                    .filter(outcome ->
                            state.register.hostsOfAnySpelling(outcome.device()).anyMatch(assign.host()::equals))
                    .map(outcome -> outcome.alsoAt(List.of(assign.host())))
                    .toList();
            if (!inherited.isEmpty()) {
                await(
                        begin(depotsOf(state.topology(), Stream.of(assign.host())), List.of(), inherited),
                        context.env().nanos(),
                        then);
                return;
            }
        }
        then.run();
    }

    /** A depot that misses this is told by the outcome's own, whose map shows that its host has lost the device. */
    private void await(DepotPoll poll, long sinceNanos, Runnable then) {
        if (!context.leading() || poll.pursue() || context.env().nanos() - sinceNanos > HAND_OVER_NANOS) {
            open.remove(poll);
            then.run();
        } else {
            context.env().schedule(GroupContext.TICK_NANOS, () -> await(poll, sinceNanos, then));
        }
    }

    void heard(int depot, PollFrame.Word word) {
        open.forEach(poll -> poll.heard(depot, word));
    }

    void heard(int depot, HoldFrame.Ask ask) {
        open.forEach(poll -> poll.heard(depot, ask));
    }

    /** Its member no longer leads. */
    void forget() {
        open.clear();
    }
}
