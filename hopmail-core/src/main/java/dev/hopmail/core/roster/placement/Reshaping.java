package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Quorums;
import dev.hopmail.core.cluster.Reshaper;
import dev.hopmail.core.roster.Decision;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Decides the groups' size and nearness, and starts the moves that bring groups to them, or spread them out again. */
public final class Reshaping {
    /** Each move copies a group's state, beside the cluster's own work. */
    private static final int MOST_MOVES = 4;

    private static final long LOOK_AGAIN_NANOS = 10_000_000_000L;

    private long seenVersion;
    private Set<String> seenUp = Set.of();
    private long seenNanos;

    /** Whether to look for moves. That reads the whole map, so it is seldom done while nothing changes. */
    public boolean due(ClusterMap map, Set<String> up, long now) {
        if (map.version() == seenVersion && up.equals(seenUp) && now - seenNanos < LOOK_AGAIN_NANOS) {
            return false;
        }
        seenVersion = map.version();
        seenUp = up;
        seenNanos = now;
        return true;
    }

    public static void setSize(Decision decision, int size, Set<String> up) {
        ClusterMap map = decision.state.map();
        if (Quorums.checkSize(size) != map.groupSize()) {
            Planner.checkResize(map, size, up);
            decision.records.add(new RosterRecord.QuorumsChosen(
                    new Quorums(size, map.quorums().near())));
            decision.audit("set group size", String.valueOf(size), "it was " + map.groupSize());
        }
    }

    public static void setNear(Decision decision, RosterRequest.SetNear order, Set<String> up) {
        ClusterMap map = decision.state.map();
        if (map.trial()) {
            throw new IllegalArgumentException("a trial is all on one machine, so no member is nearer than another");
        }
        for (String region : order.regions()) {
            if (!map.quorums().near().contains(region)
                    && map.hosts().stream().noneMatch(host -> host.region().equals(region))) {
                throw new IllegalArgumentException("no host is in a region named " + region);
            }
        }
        Set<String> near = new TreeSet<>(map.quorums().near());
        List<String> regions = order.near()
                ? Planner.nearRegions(map, order.regions(), up)
                : order.regions().isEmpty() ? map.quorums().near() : order.regions();
        if (order.near() ? near.addAll(regions) : near.removeAll(regions)) {
            decision.records.add(
                    new RosterRecord.QuorumsChosen(new Quorums(map.quorums().size(), List.copyOf(near))));
            decision.audit("set quorum", Names.summary(regions), order.near() ? "near" : "spread");
        }
    }

    public static void startMoves(Decision decision, Set<String> up, Set<String> unfit) {
        ClusterMap map = decision.state.map();
        int room =
                MOST_MOVES - (int) map.groups().stream().filter(Group::moving).count();
        List<Group> moves = new ArrayList<>();
        Rooms rooms = decision.rooms;
        for (Group next : new Reshaper(map, up, unfit)
                .within((server, group) -> rooms.fit(server, group, List.of()) != Rooms.Fit.NONE)
                .moves(room, decision::canMove)) {
            // Two may each fit a server that has no room for both.
            if (next.joining().stream().allMatch(server -> rooms.fit(server, next, moves) != Rooms.Fit.NONE)) {
                moves.add(next);
            }
        }
        if (moves.isEmpty()) {
            return;
        }
        decision.edit(new RosterRecord.Edited(List.of(), moves, List.of(), List.of(), List.of()));
        moves.forEach(group -> decision.audit("move group", group.label(), "to " + String.join(", ", group.members())));
    }
}
