package dev.hopmail.core.roster;

import dev.hopmail.api.Limits;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.DeviceMask;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.DeviceLocks;
import dev.hopmail.core.roster.state.DeviceRegister;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Decides changes to the register of devices. */
final class DeviceChanges {
    private final Decision decision;
    private final DeviceRegister register;

    DeviceChanges(Decision decision) {
        this.decision = decision;
        this.register = decision.state.register;
    }

    /** Gives the register its first entries, by host, unless it has them. */
    void open(Map<String, List<String>> first, String source) {
        if (register.opened()) {
            return;
        }
        new TreeMap<>(first).forEach((host, devices) -> decision.records.add(new RosterRecord.Assigned(host, devices)));
        if (!first.isEmpty()) {
            List<String> all =
                    first.values().stream().flatMap(List::stream).sorted().toList();
            decision.audit("assign devices", Names.summary(all), source);
        }
        decision.records.add(new RosterRecord.RegisterOpened());
    }

    void assign(RosterRequest.AssignDevices order, DepotPoll poll) {
        String host = order.host();
        if (decision.state.topology().host(host) == null) {
            throw new HopmailException(Problem.UNKNOWN_HOST, "there is no host named " + host);
        }
        List<String> changed = checked(order.devices()).stream()
                .filter(device -> !register.hostOf(device).equals(host))
                .toList();
        List<String> taken = changed.stream()
                .filter(device -> !register.hostOf(device).isEmpty())
                .toList();
        // Two substations may each have a breaker-1, and agents that mean the first would go to the second.
        if (!taken.isEmpty() && !order.move()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    taken.getFirst() + " is assigned to " + register.hostOf(taken.getFirst())
                            + "; if that very device has been rewired, add --move");
        }
        changed.forEach(device -> requireOneSpelling(device, host));
        if (register.countOf(host) + changed.size() > Limits.HOST_DEVICES) {
            throw new IllegalArgumentException("a host may have " + Limits.HOST_DEVICES + " devices, not "
                    + (register.countOf(host) + changed.size()));
        }
        change(poll, host, changed, "assign devices", "to " + host + (taken.isEmpty() ? "" : ", " + from(taken)));
    }

    /** Otherwise the device could go to another host under its second name, and leave its first behind. */
    private void requireOneSpelling(String device, String host) {
        Optional<String> other = register.spellingsOf(device)
                .filter(name -> !register.hostOf(name).equals(host))
                .findFirst();
        if (other.isPresent() && register.hostOf(device).isEmpty()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    device + " is another spelling of " + other.get() + ", which is assigned to "
                            + register.hostOf(other.get())
                            + "; use that spelling, or give this device a name of its own");
        }
    }

    void unassign(List<String> devices, DepotPoll poll) {
        List<String> assigned = checked(devices).stream()
                .filter(device -> !register.hostOf(device).isEmpty())
                .toList();
        change(poll, "", assigned, "unassign devices", from(assigned));
    }

    private static List<String> checked(List<String> devices) {
        return new HostProfile(List.of(), devices.stream().distinct().toList())
                .checked()
                .devices();
    }

    private String from(List<String> devices) {
        return "from "
                + Names.summary(
                        devices.stream().map(register::hostOf).distinct().toList());
    }

    /** A lock belongs to a host, so a device must not slip from under one. A lock on that name anywhere else counts too. */
    private void requireFree(String host, List<String> devices) {
        DeviceLocks locks = decision.state.locks;
        Map<String, String> lockedAt = new HashMap<>();
        locks.all().stream()
                .map(Lock::target)
                .filter(target -> !host.isEmpty() && !target.host().equals(host))
                .forEach(target -> lockedAt.put(HoldScope.fold(target.device()), target.host()));
        for (String device : devices) {
            String from = register.hostOf(device);
            String holder = locks.covers(from, device) ? from : lockedAt.get(HoldScope.fold(device));
            if (holder != null) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        "a restore has locked " + device + " of " + holder
                                + ", and at another host it could act again. Unlock it first; see: hopmail locks");
            } else if (!from.isEmpty() && locks.needsProof(from, decision.state.map())) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        from + " has not reported since the restore, and may have commanded " + device
                                + ". Start or remove that host first. If it has no connector, close the restore; see: hopmail locks");
            }
        }
    }

    /**
     * A restore would give those devices back to hosts that cannot know what others have sent them. The mark is in the map,
     * so that the host's process and every server remember it. It also has depots ask where the devices of their unknown outcomes are.
     */
    private void markFormerHosts(DeviceGuards guards, String heir, List<String> devices) {
        Topology topology = decision.state.topology();
        boolean named = Feature.DEVICE_HISTORY.existsAt(decision.state.releases.level);
        Map<String, Long> lost = new TreeMap<>();
        for (String device : devices) {
            Set<String> formers = new HashSet<>(DeviceGuards.hostsOf(decision.state, device));
            if (register.hostOf(device).isEmpty()) {
                guards.outcomesAt(device, heir).forEach(outcome -> formers.add(outcome.host()));
                guards.silentDepots(device)
                        .forEach(depot -> topology.district(depot).forEach(host -> formers.add(host.name())));
            }
            formers.forEach(name -> lost.merge(name, DeviceMask.of(device), (some, more) -> some | more));
        }
        lost.remove(heir);
        List<ClusterMap.Host> marked = lost.keySet().stream()
                .flatMap(name -> Stream.ofNullable(topology.host(name)))
                .map(host -> host.rewiredAt(
                        Math.max(host.rewired() + 1, decision.micros),
                        named ? lost.getOrDefault(host.name(), DeviceMask.ALL) : DeviceMask.ALL))
                .toList();
        if (!marked.isEmpty()) {
            decision.records.add(RosterRecord.Edited.ofHosts(marked));
        }
    }

    private void change(DepotPoll poll, String host, List<String> devices, String action, String detail) {
        if (!devices.isEmpty()) {
            requireFree(host, devices);
            DeviceGuards guards = new DeviceGuards(decision.state, poll);
            devices.forEach(device -> guards.requireFreeToGo(device, host));
            devices.forEach(device -> poll.inherited.addAll(guards.outcomesAt(device, host)));
            markFormerHosts(guards, host, devices);
            decision.records.add(new RosterRecord.Assigned(host, devices));
            decision.audit(action, Names.summary(devices), detail);
        }
    }
}
