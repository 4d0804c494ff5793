package dev.hopmail.sim.cluster;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Admissions;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Reshaper;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Changes the cluster through the roster, as the command line does: one order at a time, each until it is done. */
public final class Administrator {
    private static final long RETRY_NANOS = 200 * World.MILLI;
    private static final List<String> SHARE_ENDINGS = List.of("share taken", "remove server");

    private record Order(Request request, Predicate<Answer> done) {}

    private final SimCluster cluster;
    private final Queue<Order> orders = new ArrayDeque<>();
    private @Nullable ClientNode client;
    private int serversEver;
    private boolean suspended;
    private boolean sharePutOff;

    Administrator(SimCluster cluster) {
        this.cluster = cluster;
        serversEver = cluster.shape().servers();
    }

    public boolean idle() {
        return orders.isEmpty();
    }

    /** Gives up its orders, and takes no more until {@link #resume}. */
    public void suspend() {
        suspended = true;
        sharePutOff = false;
        orders.clear();
    }

    /** After a restore: switches off the servers that its map lacks, admits whoever is held, and ends the backup's drains. */
    public void resume(ClusterMap restored) {
        suspended = false;
        Topology topology = new Topology(restored);
        cluster.servers().stream()
                .filter(server -> topology.server(server.machine().name()) == null)
                .forEach(cluster::remove);
        admitMembers(restored);
        drain(restored.hosts().stream().map(ClusterMap.Host::name).toList(), false);
    }

    public void admitMembers(ClusterMap restored) {
        new Admissions(restored.revoked())
                .admittingMembers(restored)
                .forEach(entry -> order(new RosterRequest.Revoke(entry), _ -> true));
    }

    public void drain(List<String> hosts, boolean draining) {
        order(new RosterRequest.Drain(hosts, draining), _ -> true);
    }

    /** To a new district for 0. The order is dropped if a host is still on its way to another. */
    public void moveHosts(List<String> hosts, int depot) {
        order(new RosterRequest.MoveHosts(hosts, depot), _ -> true);
    }

    /** Says whether it gives the order, which is dropped if anyone else is not ready. */
    public boolean finalise(List<String> without) {
        order(new RosterRequest.Finalize(Release.CURRENT.newest(), without), _ -> true);
        return !suspended;
    }

    /** Ends the locks that there are now. */
    public void unlockAll() {
        order(new RosterRequest.Unlock(Target.ALL, true), _ -> true);
    }

    /** Releases the stop that a restore has left, if there is one. */
    public void reviewHolds() {
        order(new HoldRequest.Release(Hold.RESTORE), _ -> true);
    }

    /** Adds a server, moves the old one's groups to it, and switches the old one off once it has left the map. */
    public void replace(SimServer old, Runnable finished) {
        String name = old.machine().name();
        ClusterMap.Server heir = addSpare(old.machine());
        order(new RosterRequest.RemoveServer(name, heir.name()), _ -> true);
        order(new RosterRequest.ReadMap(), answer -> {
            if (new Topology(((ServerAnswer.CurrentMap) answer).map()).server(name) != null) {
                return false;
            }
            cluster.remove(old);
            finished.run();
            return true;
        });
    }

    /** Adds a server in that one's region, which takes its share of the groups. */
    public void addBeside(SimServer neighbour) {
        ClusterMap.Server added = addSpare(neighbour.machine());
        String name = added.name();
        Set<String> hindrances = new HashSet<>();
        cluster.network().onHandled((_, _, frame) -> {
            if (frame instanceof DistrictFrame.Stuck stuck) {
                hindrances.add(stuck.why());
            }
        });
        order(new RosterRequest.AddServer(added, true), _ -> {
            // Behind the orders given meanwhile, so that those overlap with the moves.
            order(new ServerRequest.GetAudit(), answer -> {
                List<AuditEntry> audit = ((ServerAnswer.Audit) answer).entries();
                boolean taken = audit.stream()
                        .anyMatch(entry -> SHARE_ENDINGS.contains(entry.action())
                                && entry.subject().equals(name));
                sharePutOff = !taken && hostsTurnedBackFrom(name, audit, hindrances);
                return taken;
            });
            return true;
        });
    }

    /** Whether it waits for a new server's depot that is given no hosts for ten minutes, since a move to it was called off. */
    public boolean sharePutOff() {
        return sharePutOff && !idle();
    }

    private static boolean hostsTurnedBackFrom(String server, List<AuditEntry> audit, Set<String> hindrances) {
        return audit.stream()
                .filter(added ->
                        added.action().equals("add district") && added.detail().startsWith("on " + server + ","))
                .anyMatch(added -> audit.stream()
                        .anyMatch(move -> move.action().equals("move hosts")
                                && move.operator().equals("roster")
                                && move.detail().startsWith(added.subject() + " to ")
                                && hindrances.stream().anyMatch(move.detail()::endsWith)));
    }

    /** Adds the servers that groups of that size need, and waits until every group has it. */
    public void resize(int size) {
        List<String> have = new ArrayList<>(cluster.servers().stream()
                .map(server -> server.machine().region())
                .toList());
        boolean fourRegions = size == 4 || have.contains(Shape.serverRegion(3, 4));
        for (int i = 0; i < size; i++) {
            String region = Shape.serverRegion(i, fourRegions ? 4 : 3);
            if (!have.remove(region)) {
                addSpare(region);
            }
        }
        reshape(new RosterRequest.SetGroupSize(size));
    }

    /** Gives a near quorum to each region that can have one, or spreads them all. */
    public void setNear(boolean near) {
        reshape(new RosterRequest.SetNear(List.of(), near));
    }

    private void reshape(Request request) {
        order(request, _ -> {
            // Behind the orders given meanwhile, so that those overlap with the moves.
            order(new RosterRequest.ReadMap(), answer -> inShape(((ServerAnswer.CurrentMap) answer).map()));
            return true;
        });
    }

    /** Whether no group has still to move among the servers that run. */
    public boolean inShape(ClusterMap map) {
        Set<String> up = cluster.servers().stream()
                .map(SimServer::machine)
                .filter(SimMachine::up)
                .map(SimMachine::name)
                .collect(Collectors.toSet());
        return Reshaper.pending(map, up) == 0;
    }

    /** Adds a server in that machine's region, which holds nothing yet. */
    public ClusterMap.Server addSpare(SimMachine like) {
        return addSpare(like.region());
    }

    public ClusterMap.Server addSpare(String region) {
        ClusterMap.Server spare = Shape.server(++serversEver, region);
        order(new RosterRequest.AddServer(spare), _ -> true);
        order(new RosterRequest.ReadMap(), answer -> {
            SimServer added = new SimServer(cluster, spare, ((ServerAnswer.CurrentMap) answer).map());
            // Not the clock of the machine that it is like, which may have left before clocks were healed.
            added.machine().skewClock(cluster.servers().getFirst().machine().skewMicros());
            cluster.add(added);
            return true;
        });
        return spare;
    }

    private void order(Request request, Predicate<Answer> done) {
        if (!suspended && orders.add(new Order(request, done)) && orders.size() == 1) {
            attempt(orders.element());
        }
    }

    /** The roster rightly refuses to drain every host, to unlock when nothing is locked, to finalise early, some moves, and near quorums on too few servers. */
    private static boolean refusedForGood(Order order, Throwable error) {
        return error.getCause() instanceof HopmailException refusal
                && switch (order.request) {
                    case RosterRequest.Drain _, RosterRequest.Unlock _, HoldRequest.Release _ ->
                        refusal.problem() == Problem.CONFLICT;
                    case RosterRequest.SetNear _ -> refusal.problem() == Problem.INVALID;
                    // A restore may have taken back the depot, or the server that is to be left out.
                    case RosterRequest.MoveHosts _, RosterRequest.Finalize _ ->
                        refusal.problem() == Problem.CONFLICT || refusal.problem() == Problem.INVALID;
                    default -> false;
                };
    }

    private void attempt(Order order) {
        if (!order.equals(orders.peek())) {
            return;
        }
        if (client == null) {
            client = cluster.connect(
                    new SimMachine(cluster.world(), "administrator", Shape.region(0)), Duration.ofSeconds(5));
        }
        var _ = client.call(ClusterMap.ROSTER, order.request)
                .whenComplete((answer, error) -> cluster.world().after(0, () -> {
                    if (!order.equals(orders.peek())) {
                        return;
                    }
                    if (error != null ? !refusedForGood(order, error) : !order.done.test(answer)) {
                        cluster.world().after(RETRY_NANOS, () -> attempt(order));
                        return;
                    }
                    orders.remove();
                    if (!orders.isEmpty()) {
                        attempt(orders.element());
                    }
                }));
    }
}
