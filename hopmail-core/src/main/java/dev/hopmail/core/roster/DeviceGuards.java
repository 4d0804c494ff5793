package dev.hopmail.core.roster;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.DeviceMask;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.hold.HoldSet;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Refuses an order that would take a device from under a hold, an attempt, an unknown outcome or the events in a spool. */
final class DeviceGuards {
    private final RosterState state;
    private final Topology topology;
    private final DepotPoll poll;
    private final HoldSet holds = new HoldSet();
    private final ForgottenDevices forgotten;

    DeviceGuards(RosterState state, DepotPoll poll) {
        this.state = state;
        this.topology = state.topology();
        this.poll = poll;
        this.forgotten = new ForgottenDevices(state);
        state.holds.book.active().all().forEach(holds::add);
        poll.holds().filter(state.holds.book::lacks).forEach(holds::add);
    }

    /** The hosts that the roster knows to have that device. One that was never assigned is with those who report it. */
    static Set<String> hostsOf(RosterState state, String device) {
        String assigned = state.register.hostOf(device);
        return assigned.isEmpty() ? state.directory.reporters(device) : Set.of(assigned);
    }

    /** A hold on the region is in force only once all of these have it. */
    static Set<Integer> depotsOfRegion(Topology topology, String region) {
        return new TreeSet<>(topology.districtSizes(region).keySet());
    }

    /** Before the device goes to that host, or to none for an empty name. */
    void requireFreeToGo(String device, String to) {
        String assigned = state.register.hostOf(device);
        if (DeviceMask.mayHave(poll.spoolOf(assigned), device)) {
            throw conflict("events of " + device + " still wait in the spool of " + assigned + waitOrStop(assigned));
        }
        requireNoAttempt(device, assigned, to);
        if (isHeldByName(device)) {
            return;
        }
        for (String from : hostsOf(state, device)) {
            leftBehind(device, from, to).ifPresent(hold -> {
                throw conflict(
                        hold.label() + " covers " + device + " only while " + from + " has it" + holdFirst(device));
            });
        }
        if (assigned.isEmpty()) {
            holds.on(device)
                    .filter(hold -> topology.removedHost(hold.scope().host()))
                    .findFirst()
                    .ifPresent(hold -> {
                        throw conflict(hold.label() + " names a host that has been removed, and that may have had "
                                + device + holdFirst(device));
                    });
            holds.on(device)
                    .filter(hold -> !topology.mayCover(hold.scope(), to))
                    .forEach(hold -> forgotten.under(hold.scope()).ifPresent(host -> {
                        throw conflict(hold.label() + " may cover " + device + ", since "
                                + ForgottenDevices.advice(host) + " Or hold this one by its name");
                    }));
        }
        Stream.concat(silentDepots(device), heirsUntold(device, to)).findFirst().ifPresent(depot -> {
            throw conflict("depot " + depot + " does not answer, so a hold or an unknown outcome could fail to follow "
                    + device + "; see: hopmail status" + holdFirst(device));
        });
    }

    /** A hold is no excuse, since it may be released before the attempt has an outcome. */
    private void requireNoAttempt(String device, String assigned, String to) {
        String folded = HoldScope.fold(device);
        poll.attempts()
                .filter(attempt ->
                        attempt.device().equals(folded) && !attempt.host().equals(to))
                .filter(attempt -> assigned.isEmpty() || attempt.host().equals(assigned))
                .findFirst()
                .ifPresent(attempt -> {
                    throw conflict(
                            "a command of " + attempt.agent() + " for " + device + " is under way at " + attempt.host()
                                    + ", and may act. Wait for its outcome. If that host is down, move the agent, which makes the"
                                    + " outcome unknown. If the device is never idle, hold it first: hopmail hold add --device "
                                    + device);
                });
    }

    /** Those that may have something that should follow the device. */
    Stream<Integer> silentDepots(String device) {
        ClusterMap.Host from = topology.host(state.register.hostOf(device));
        return (from == null
                        ? topology.usedDepots().stream().filter(state.met::contains)
                        : DepotPoll.depotsOf(from).stream())
                .filter(depot -> !poll.heardAny(Set.of(depot)));
    }

    private Stream<Integer> heirsUntold(String device, String to) {
        ClusterMap.Host heir = topology.host(to);
        return (heir == null ? Stream.<Integer>empty() : DepotPoll.depotsOf(heir).stream())
                .filter(depot -> !poll.mayInherit(depot, outcomesAt(device, to)));
    }

    /** The unknown outcomes that follow the device to that host. */
    List<UnknownOutcome> outcomesAt(String device, String to) {
        String from = state.register.hostOf(device);
        String folded = HoldScope.fold(device);
        return poll.outcomes()
                .filter(outcome -> HoldScope.fold(outcome.device()).equals(folded) && !outcome.isAt(to))
                .filter(outcome -> from.isEmpty() ? !outcome.host().isEmpty() : outcome.isAt(from))
                .toList();
    }

    /** A hold on the host itself goes on guarding its devices, but no map remembers its region. */
    void requireFreeToLeave(ClusterMap.Host host) {
        if (poll.spoolOf(host.name()) != DeviceMask.NONE) {
            throw conflict("events still wait in the spool of " + host.name() + waitOrStop(host.name()));
        }
        regionalHoldsAt(host).findFirst().ifPresent(hold -> {
            throw conflict(hold.label() + " covers the devices of " + host.name()
                    + " only while it is in the cluster"
                    + (forgotten.at(host.name())
                            ? ", and " + ForgottenDevices.advice(host.name()) + " Then hold each by its name"
                            : ". Hold each of them by its name first: hopmail hold add --device NAME"));
        });
    }

    /**
     * A revocation cannot be refused, so the holds that cover that host by its region are copied onto the host itself. One more
     * stands for any that a silent depot may have.
     */
    List<Hold> bequestsOf(ClusterMap.Host host, long micros) {
        List<Hold> bequests = new ArrayList<>();
        regionalHoldsAt(host).forEach(hold -> {
            HoldScope scope = new HoldScope("", host.name(), hold.scope().device());
            String id = new HoldRequest.Place(hold.id(), scope, hold.person(), hold.reason()).id();
            bequests.add(
                    new Hold(id, scope, hold.person(), hold.reason(), hold.caller(), hold.placed(), hold.confined()));
        });
        if (poll.wentUnanswered(DepotPoll.depotsOf(host))
                && state.met.contains(host.depot())
                && (forgotten.at(host.name()) || !devicesFreeOfNamedHolds(host).isEmpty())) {
            String reason = "its depot did not answer when it was revoked, and may have a hold on its region";
            bequests.add(
                    new HoldRequest.Place("", HoldScope.ofHost(host.name()), "", reason).hold(Roster.SELF, micros));
        }
        return bequests;
    }

    private Stream<Hold> regionalHoldsAt(ClusterMap.Host host) {
        List<Hold> regional = holds.at(host.region(), host.name()).stream()
                .filter(hold -> hold.scope().namesPlace() && hold.scope().host().isEmpty())
                .toList();
        if (regional.isEmpty() || forgotten.at(host.name())) {
            return regional.stream();
        }
        List<String> devices = devicesFreeOfNamedHolds(host);
        return regional.stream().filter(hold -> devices.stream().anyMatch(hold.scope()::coversDevice));
    }

    private List<String> devicesFreeOfNamedHolds(ClusterMap.Host host) {
        return Stream.concat(
                        state.register.devicesOf(host.name()), state.directory.profile(host.name()).devices().stream())
                .filter(device -> !isHeldByName(device))
                .toList();
    }

    /** Before a new host joins that depot, which would know nothing of a hold that only its region's depots have. */
    void requireHoldsKnown(String region, int depot) {
        Set<Integer> depots = depotsOfRegion(topology, region);
        if (!depots.contains(depot) && poll.wentUnanswered(depots)) {
            throw conflict("no depot of region " + region
                    + " answers, and a hold that only they have would miss the new host;" + " see: hopmail status");
        }
    }

    private boolean isHeldByName(String device) {
        return holds.on(device)
                .anyMatch(hold ->
                        !hold.scope().namesPlace() && !hold.scope().device().isEmpty());
    }

    private Optional<Hold> leftBehind(String device, String from, String to) {
        return holds.on(device)
                .filter(hold -> hold.scope().namesPlace() && topology.mayCover(hold.scope(), from))
                .filter(hold -> to.isEmpty() || !topology.mayCover(hold.scope(), to))
                .findFirst();
    }

    private static String holdFirst(String device) {
        return ". Hold the device itself first: hopmail hold add --device " + device;
    }

    private static String waitOrStop(String host) {
        return ". Wait until they have come. To give them up, stop " + host + " first, and their agents hear of a gap";
    }

    private static HopmailException conflict(String why) {
        return new HopmailException(Problem.CONFLICT, why);
    }
}
