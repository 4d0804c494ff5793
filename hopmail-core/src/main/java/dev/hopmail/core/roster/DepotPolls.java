package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.node.Feature;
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
    /** After this an order is tried without the silent depots, which leaves time to hand over what the others know. */
    private static final long PATIENCE_NANOS = 6_000_000_000L;

    /**
     * A removal goes on without a silent depot. Its giver has just asked that itself, and a spool's agents hear of a gap. A
     * revocation goes on too, and leaves a hold.
     */
    private static final long REMOVAL_NANOS = 500_000_000;

    private static final String HOST = RosterState.revocationOfHost("");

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
            case RosterRequest.Revoke revoke
            when revoke.entry().startsWith(HOST) ->
                begin(depotsOf(topology, Stream.of(revoke.entry().substring(HOST.length()))), List.of(), List.of());
            case RosterRequest.AddHosts add ->
                begin(
                        add.hosts().stream()
                                .filter(host -> topology.host(host.name()) == null)
                                .map(ClusterMap.Host::region)
                                .distinct()
                                .map(region -> DeviceGuards.depotsOfRegion(topology, region))
                                .filter(depots -> mayHaveHolds(state, depots)),
                        List.of(),
                        List.of());
            default -> none();
        };
    }

    DepotPoll none() {
        return new DepotPoll(context, List.of(), List.of(), List.of(), 0);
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
        return begin(depotsOf(topology, devices.stream().map(state.register::hostOf)), devices, List.of());
    }

    private static Stream<Set<Integer>> depotsOf(Topology topology, Stream<String> hosts) {
        return hosts.distinct()
                .flatMap(name -> Stream.ofNullable(topology.host(name)))
                .flatMap(host -> DepotPoll.depotsOf(host).stream())
                .map(Set::of);
    }

    private DepotPoll begin(Stream<Set<Integer>> wanted, List<String> devices, List<UnknownOutcome> inherited) {
        DepotPoll poll = new DepotPoll(context, wanted.distinct().toList(), devices, inherited, 0);
        open.add(poll);
        return poll;
    }

    /** Has one of each of those commit that there is a map of that version, which none can below level 9. */
    DepotPoll announceMap(List<Set<Integer>> wanted, long version) {
        DepotPoll poll = context.env().levels().has(Feature.DEVICE_HISTORY)
                ? new DepotPoll(context, wanted, List.of(), List.of(), version)
                : none();
        open.add(poll);
        return poll;
    }

    /** Whether those could have put a hold in force. One that no home has heard from has had none. */
    static boolean mayHaveHolds(RosterState state, Set<Integer> depots) {
        return !depots.isEmpty() && state.met.containsAll(depots);
    }

    /**
     * Says whether the order can be decided. A device's new depots get its unknown outcomes first, so that no fault can let a
     * command pass them once it is assigned.
     */
    boolean pursue(RosterState state, Request change, DepotPoll poll) {
        boolean heard = poll.pursue();
        if (change instanceof RosterRequest.RemoveHosts || change instanceof RosterRequest.Revoke) {
            return heard || context.env().nanos() - poll.beganNanos > REMOVAL_NANOS;
        } else if (!(change instanceof RosterRequest.AssignDevices assign)) {
            return heard;
        } else if (poll.handOver == null && (heard || context.env().nanos() - poll.beganNanos > PATIENCE_NANOS)) {
            poll.handOver = handOver(state, assign, poll);
        }
        return poll.handOver != null && poll.handOver.pursue();
    }

    /** An order that is refused anyway must block no namesake at that host. */
    private DepotPoll handOver(RosterState state, RosterRequest.AssignDevices assign, DepotPoll poll) {
        if (poll.outcomes().findAny().isEmpty()) {
            return none();
        }
        try {
            new DeviceChanges(new Decision(state, Set.of(), Roster.SELF, 0)).assign(assign, poll);
        } catch (HopmailException | IllegalArgumentException refused) {
            return none();
        }
        return begin(
                depotsOf(state.topology(), poll.inherited.isEmpty() ? Stream.empty() : Stream.of(assign.host())),
                List.of(),
                poll.inherited.stream()
                        .distinct()
                        .map(outcome -> outcome.alsoAt(List.of(assign.host())))
                        .toList());
    }

    void end(DepotPoll poll) {
        open.remove(poll);
        open.remove(poll.handOver);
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
