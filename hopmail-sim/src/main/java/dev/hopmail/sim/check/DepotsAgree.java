package dev.hopmail.sim.check;

import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.AgentImages;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** While mail waits, members that have applied the same entries hold the same agents, whatever each has spilled. */
public final class DepotsAgree {
    private static final long INTERVAL_NANOS = 250 * World.MILLI;

    private record Moment(long era, int depot, long index) {}

    private final SimCluster cluster;

    public DepotsAgree(SimCluster cluster) {
        this.cluster = cluster;
    }

    public void start() {
        cluster.world().after(INTERVAL_NANOS, () -> {
            statesByMoment().forEach(this::compare);
            start();
        });
    }

    private Map<Moment, List<DepotState>> statesByMoment() {
        Map<Moment, List<DepotState>> states = new LinkedHashMap<>();
        for (SimServer server : cluster.servers()) {
            server.members().forEach((group, running) -> {
                if (running.service() instanceof Depot depot
                        && depot.hasApplied()
                        && !server.spill().damaged()) {
                    states.computeIfAbsent(
                                    new Moment(
                                            server.era().number(),
                                            group,
                                            running.member().logStatus().appliedIndex()),
                                    _ -> new ArrayList<>())
                            .add(depot.state());
                }
            });
        }
        return states;
    }

    private void compare(Moment moment, List<DepotState> states) {
        states.forEach(DepotState::checkTotals);
        states.getFirst().agents().forEach(this::noteTail);
        if (states.stream().map(DepotState::spilledBytes).distinct().count() > 1) {
            cluster.world().reach("members that have spilled differently are compared");
            if (states.stream().map(DepotsAgree::digest).distinct().count() > 1) {
                throw new Violation(
                        "DepotsAgree", "the members of depot " + moment.depot() + " differ at entry " + moment.index());
            }
        }
    }

    private void noteTail(Resident agent) {
        if (agent.mailbox().segments().stream().map(Segment::depot).distinct().count() > 1) {
            cluster.world().reach("a tail lies in several depots");
        }
        if (agent.outside.values().stream()
                .anyMatch(lane -> lane.imageWithoutSlots().omitted() != null)) {
            cluster.world().reach("a lane has omitted slots");
        }
    }

    private static long digest(DepotState state) {
        long sum = 0;
        for (Backlog letters : state.segments.held().values()) {
            CRC32C crc = new CRC32C();
            AgentImages.encode(letters, crc::update);
            sum += crc.getValue();
        }
        for (Resident agent : state.agents()) {
            CRC32C crc = new CRC32C();
            AgentImages.encode(agent, crc::update);
            sum += crc.getValue() + agent.mailbox().footprint() + agent.outbox().footprint();
        }
        for (Parcel parcel : state.outbound.parcels()) {
            CRC32C crc = new CRC32C();
            AgentImages.encode(parcel.cargo(), state.outbound.backlog(parcel.id()), crc::update);
            sum += crc.getValue();
        }
        return sum;
    }
}
