package dev.hopmail.sim.check;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.DepotItem;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Segments;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.Service;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Printer;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A healed cluster finishes all its work, and then holds nothing but its agents. */
public final class Progress {
    private static final long PATIENCE_NANOS = 60 * World.SECOND;
    private static final long REST_NANOS = 600 * World.SECOND;
    private static final String CHANGING = "a drain or a change of servers has not finished";
    private static final long POLL_NANOS = 200 * World.MILLI;

    private final SimCluster cluster;
    private final Ledger ledger;
    private final String lostRegion;

    public Progress(SimCluster cluster, Ledger ledger) {
        this(cluster, ledger, "");
    }

    /** One that expects nothing of that region's servers. */
    public Progress(SimCluster cluster, Ledger ledger, String lostRegion) {
        this.lostRegion = lostRegion;
        this.cluster = cluster;
        this.ledger = ledger;
    }

    /** Waits until every checker has seen all that it is owed. */
    public void awaitWork() {
        await(() -> ledger.owed().or(this::unwell));
    }

    /** Waits until every group has a leader and verified members, whatever work is left. */
    public void awaitWholeGroups() {
        await(this::unwell);
    }

    /** Waits until no mail, effect, lane, pointer, parcel, segment, due return or retired agent is left anywhere. */
    public void awaitRest() {
        await(() -> ledger.owed().or(this::unwell).or(this::leftover));
    }

    private void await(Supplier<Optional<String>> obstacle) {
        World world = cluster.world();
        long deadline = world.now() + PATIENCE_NANOS;
        long restEnds = world.now() + REST_NANOS;
        for (Optional<String> found = obstacle.get(); found.isPresent(); found = obstacle.get()) {
            if (found.get().equals(CHANGING) && cluster.administrator().sharePutOff() && world.now() < restEnds) {
                deadline = world.now() + PATIENCE_NANOS;
            }
            if (world.now() > deadline) {
                throw new Violation("Progress", "a minute after healing, " + unwell().orElse(found.get()));
            }
            world.runFor(POLL_NANOS);
        }
    }

    private Optional<String> unwell() {
        for (ClusterMap.Group group : cluster.topology().map().groups()) {
            if (cluster.leader(group.id()).isEmpty()) {
                return Optional.of(group.label() + " has no leader: " + logs(group.id()));
            }
            List<LogStatus> logs = logs(group.id());
            if (logs.stream().anyMatch(log -> !log.verified())) {
                return Optional.of(group.label() + " has an unverified member: " + logs);
            }
        }
        if (!cluster.topology().movingHosts().isEmpty()) {
            return Optional.of("still moving: " + cluster.topology().movingHosts());
        }
        return cluster.hosts().stream()
                .filter(host -> !host.ready())
                .findFirst()
                .map(host -> host.machine().name() + " is not ready")
                .or(() -> cluster.administrator().idle() ? Optional.empty() : Optional.of(CHANGING));
    }

    private Optional<String> leftover() {
        long agents = 0;
        for (int depot : cluster.topology().depots()) {
            SimServer.Running leader = cluster.leader(depot).orElseThrow();
            DepotStatus held = Objects.requireNonNull(leader.depotStatus());
            agents += leader.agents().count();
            if (held.mailbox()
                            + held.outbox()
                            + held.effects()
                            + held.lanes()
                            + held.pointers()
                            + held.parcels()
                            + held.returnsDue()
                    > 0) {
                return Optional.of("depot " + depot + " still holds something: " + Printer.print(held));
            }
            Segments segments = ((Depot) leader.service()).state().segments;
            if (!segments.held().isEmpty() || !segments.spent().isEmpty()) {
                return Optional.of("depot " + depot + " still holds the segments "
                        + segments.held().keySet() + ", and has spent "
                        + segments.spent().keySet());
            }
        }
        if (agents != ledger.living().size()) {
            return Optional.of("the depots hold " + agents + " agents, and not just " + ledger.living());
        }
        return cluster.topology().map().groups().stream()
                .filter(group -> logs(group.id()).stream()
                                .map(LogStatus::appliedIndex)
                                .distinct()
                                .count()
                        > 1)
                .findFirst()
                .map(group -> group.label() + " has a member that lags: " + logs(group.id()));
    }

    /** At rest, each group's members hold the same state, though some replayed the log and others restored it. */
    public void checkReplicasAgree() {
        for (ClusterMap.Group group : cluster.topology().map().groups()) {
            if (members(group.id()).map(Progress::contents).distinct().count() > 1) {
                throw new Violation("ReplicasAgree", "the members of " + group.label() + " hold different states");
            }
        }
        ClusterMap newest = cluster.topology().map();
        for (SimServer server : cluster.servers()) {
            if (server.map().version() == newest.version() && !server.map().equals(newest)) {
                throw new Violation(
                        "ReplicasAgree", "edits have led " + server.machine().name() + " to another map");
            }
        }
    }

    /** A hash of a snapshot's bytes that ignores their order, as members may list their items differently. */
    private static long contents(SimServer.Running member) {
        long hash = 0;
        for (Iterator<byte[]> chunks = snapshot(member.service()); chunks.hasNext(); ) {
            for (byte next : chunks.next()) {
                hash += Long.rotateLeft(0x9E3779B97F4A7C15L * (next + 257), next);
            }
        }
        return hash;
    }

    /** A depot writes spilled mail in items of its own, so its snapshot first passes through a state that never spills. */
    private static Iterator<byte[]> snapshot(Service<?> service) {
        Iterator<byte[]> chunks = service.snapshot(Integer.MAX_VALUE);
        if (!(service instanceof Depot depot)) {
            return chunks;
        }
        DepotState plain = new DepotState();
        chunks.forEachRemaining(chunk -> Chunks.unpack(DepotItem.class, chunk, plain::restore));
        depot.state().checkTotals();
        if (depot.state().totals.mail.backlogs() > plain.totals.mail.backlogs()) {
            throw new Violation("Progress", "a depot at rest has not released a backlog");
        }
        // In one format, since in a chunk each item's depends on those before it.
        List<byte[]> items = new ArrayList<>();
        plain.snapshot(Integer.MAX_VALUE)
                .forEachRemaining(chunk -> Chunks.unpack(
                        DepotItem.class,
                        chunk,
                        item -> items.add(Codec.of(DepotItem.class).encode(item))));
        return items.iterator();
    }

    private List<LogStatus> logs(int group) {
        return members(group).map(running -> running.member().logStatus()).toList();
    }

    private Stream<SimServer.Running> members(int group) {
        return cluster.servers().stream()
                .filter(server -> !server.machine().region().equals(lostRegion))
                .flatMap(server -> Stream.ofNullable(server.members().get(group)));
    }
}
