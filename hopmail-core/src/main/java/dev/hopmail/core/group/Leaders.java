package dev.hopmail.core.group;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.flow.Credits;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Who leads the other groups. Each leader announces itself to the others' leaders, and to all of a group's members
 * while it cannot find theirs. A routine announcement waits to share another frame's packet, so only an idle
 * link pays for it.
 */
final class Leaders {
    private static final long ANNOUNCE_NANOS = 1_000_000_000;

    private static final long STALE_NANOS = 2_500_000_000L;
    // A wrong guess holds hops only until the next frame comes. See journal/silent-regions.md.
    private static final long SILENT_NANOS = 200_000_000;
    private static final long SEARCH_NANOS = 150_000_000;
    // Longer than an election. It counts ticks, so that a pause of this process is not blamed on the others.
    private static final int APART_TICKS = 400;

    private static final int FORWARDING_BACKLOG_BYTES = 4 << 20;
    // Among 400 groups that is a dozen small letters each, so a pair that seldom talks needs no word about its grant.
    private static final int BASE_CREDIT_BYTES = 2 << 20;
    private static final int SMALL_BYTES = 32 << 10;
    private static final long ASK_CREDIT_NANOS = 100_000_000;
    private static final int MOST_BACKLOG_BYTES = 16 << 20;
    // In a blackout a depot has news at every tick, and every other group to tell.
    private static final int CHANGES_TOLD_A_TICK = 40;
    static final int ALL = Integer.MAX_VALUE;

    private static final class Leader {
        final KeptFrames kept = new KeptFrames();
        Peers.Peer peer;
        long term;
        long boot;
        /** The latest term of which a follower has named the leader, since one was last heard. */
        long namedTerm;

        boolean confirmed;
        boolean justChanged;
        boolean hearsUs;
        /** The last tick in which the two heard each other, unless they still do. */
        long togetherTick;

        long heardAt;
        long announceAt;
        /** Its place in the agenda. */
        long visitAt;

        boolean linkLost;
        int searches;
        long gatherNanos;
        Set<String> hostsDown = Set.of();
        long downStamp;
        long hasOwnDownStamp;
        Grant grant = Grant.NONE;
        /** Of its credit, on frames whose answers go elsewhere, since its last announcement. */
        long spentBytes;

        long askAt;

        Leader(Peers.Peer peer, long now) {
            this.peer = peer;
            this.announceAt = now;
            this.askAt = now;
        }

        boolean together() {
            return confirmed && hearsUs;
        }
    }

    private final GroupContext<?> context;
    private final Service<?> service;
    private final Seen seen;
    private final Peers peers;
    private final CutNumber cut;
    private final Int2ObjectHashMap<Leader> leaders = new Int2ObjectHashMap<>(8, 0.5f, false);
    /** All of them, by when a tick must next look at each. */
    private final TreeSet<Leader> agenda = new TreeSet<>((one, other) -> one.visitAt != other.visitAt
            ? Long.signum(one.visitAt - other.visitAt)
            : Integer.compare(one.peer.group, other.peer.group));

    private @Nullable Topology listedBy;
    private long ticks;
    private List<String> ownHostsDown = List.of();
    private long ownDownStamp;
    private Grant ownGrant = Grant.NONE;
    private Credits<Integer> credits;
    private long ledSince;
    private long changeAt;
    private int hostsReportedDown;

    Leaders(GroupContext<?> context, Service<?> service, Seen seen, Peers peers, CutNumber cut) {
        this.cut = cut;
        this.context = context;
        this.service = service;
        this.seen = seen;
        this.peers = peers;
        this.credits = new Credits<>(BASE_CREDIT_BYTES, context.env().nanos());
    }

    void topologyChanged() {
        if (listedBy != null && context.topology().sharesServersWith(listedBy)) {
            return;
        }
        listedBy = context.topology();
        context.env().relays().post(RelayLayout.plan(listedBy, context.server(), context.tuning()));
        List<ClusterMap.Group> groups = listedBy.map().groups();
        // Homes have nothing to say to each other.
        boolean home = groups.stream()
                .anyMatch(group -> group.id() == context.group() && group.kind() == ClusterMap.Kind.HOME);
        for (ClusterMap.Group group : groups) {
            if (group.id() != context.group()
                    && !leaders.containsKey(group.id())
                    && (group.kind() == ClusterMap.Kind.DEPOT || (group.kind() == ClusterMap.Kind.HOME && !home))) {
                Leader added = new Leader(
                        peers.peer(group.members().getFirst(), group.id()),
                        context.env().nanos());
                added.togetherTick = ticks;
                leaders.put(group.id(), added);
                plan(added);
            }
        }
    }

    void lead() {
        ledSince = context.env().nanos();
        changeAt = ledSince;
        credits = new Credits<>(BASE_CREDIT_BYTES, ledSince);
        for (Leader leader : leaders.values()) {
            leader.confirmed = false;
            leader.togetherTick = ticks;
            leader.linkLost = false;
            leader.searches = 0;
            leader.announceAt = ledSince;
            plan(leader);
        }
    }

    void follow() {
        leaders.values().forEach(leader -> leader.kept.forget());
    }

    Set<Integer> groups() {
        return leaders.keySet();
    }

    void send(int group, Frame frame) {
        Leader leader = leaders.get(group);
        if (leader != null && !(frame.expendable() && peers.backlogBytes(leader.peer) > MOST_BACKLOG_BYTES)) {
            transmit(leader.peer, frame, gapFor(leader, frame));
            if (frame.wantsAnswer()) {
                peers.asked(leader.peer);
            }
            if (!leader.confirmed) {
                leader.kept.keep(frame, context.env().nanos());
            }
        }
    }

    /** Both ends keep one cadence, so that each packet carries TCP's acknowledgment of the other's last. */
    private long gapFor(Leader leader, Frame frame) {
        if (frame.leisurely()) {
            return Frame.LEISURE_NANOS;
        }
        return frame.gathers()
                ? Math.max(leader.gatherNanos, context.gathering().sending())
                : 0;
    }

    private void transmit(Peers.Peer peer, Frame frame, long waitNanos) {
        Link link = peers.linkTo(peer);
        if (link != null) {
            peers.send(peer, cut.mark(link, frame), waitNanos);
        }
    }

    boolean reachable(int group) {
        Leader leader = leaders.get(group);
        // A new leader has had no time to hear from anyone, and assumes the best.
        return leader != null && (leader.confirmed || context.env().nanos() - ledSince < ANNOUNCE_NANOS / 2);
    }

    boolean connected(int group) {
        Leader leader = leaders.get(group);
        return leader != null && leader.confirmed;
    }

    boolean answers(int group) {
        Leader leader = leaders.get(group);
        return leader != null && leader.confirmed && peers.overdueNanos(leader.peer) < SILENT_NANOS;
    }

    List<ClusterMap.Group> outOfReach() {
        return context.topology().map().groups().stream()
                .filter(group -> {
                    Leader leader = leaders.get(group.id());
                    return leader != null && !leader.together() && ticks - leader.togetherTick > APART_TICKS;
                })
                .toList();
    }

    boolean hasRoom(int group) {
        Leader leader = leaders.get(group);
        return leader != null && peers.backlogBytes(leader.peer) < FORWARDING_BACKLOG_BYTES;
    }

    boolean justChanged(int group) {
        Leader leader = leaders.get(group);
        return leader != null && leader.justChanged;
    }

    boolean spendCredit(int group, long bytes) {
        Leader leader = leaders.get(group);
        if (leader == null
                || leader.spentBytes >= leader.grant.mailBytes()
                || !fits(leader, bytes, leader.spentBytes)) {
            return false;
        }
        leader.spentBytes += bytes;
        return true;
    }

    boolean hasCreditFor(int group, long bytes, long usedBytes) {
        Leader leader = leaders.get(group);
        if (leader == null || fits(leader, bytes, usedBytes)) {
            return true;
        }
        long now = context.env().nanos();
        if (usedBytes == 0 && now - leader.askAt >= 0) {
            leader.askAt = now + ASK_CREDIT_NANOS;
            peers.send(leader.peer, new GroupFrame.AskCredit(bytes));
        }
        return false;
    }

    /** A letter may pass its grant if every group could send one like it at once. The other's memory is taken to be like this one's. */
    private boolean fits(Leader leader, long bytes, long usedBytes) {
        return bytes <= SMALL_BYTES
                || usedBytes + bytes <= leader.grant.mailBytes()
                || bytes <= context.headroom().inboundBytes() / leaders.size();
    }

    void askedForCredit(int group, long bytes) {
        credits.asked(group, bytes, context.env().nanos());
    }

    /** Whether the other groups' mail has lately come faster than this leader takes it. */
    boolean behind() {
        return credits.behind();
    }

    int grantTo(int group) {
        return credits.grantTo(group);
    }

    void took(int group, long bytes) {
        credits.took(group, bytes);
    }

    long termOf(int group) {
        Leader leader = leaders.get(group);
        return leader == null ? 0 : leader.term;
    }

    Grant grantFrom(int group) {
        Leader leader = leaders.get(group);
        return leader == null ? ownGrant : leader.grant;
    }

    int reportedDown() {
        return hostsReportedDown;
    }

    boolean reportedDown(int depot, String host) {
        Leader leader = leaders.get(depot);
        return leader != null && leader.hostsDown.contains(host);
    }

    /** Takes an announcement, and says whether it tells of a leader that was not known to be there. */
    boolean announced(Peers.Peer from, GroupFrame.Leading leading) {
        Leader leader = leaders.get(from.group);
        if (leader == null || (leading.term() < leader.term && leader.confirmed)) {
            return false;
        }
        // A group that has gone back may use a term again.
        boolean other = leading.term() != leader.term || leading.boot() != leader.boot;
        boolean news = !leader.confirmed || other;
        noteTogether(leader);
        leader.kept.expire(context.env().nanos());
        // Even a right guess may have been an early one.
        leader.kept.passOn(frame -> transmit(from, frame, 0));
        leader.peer = from;
        leader.justChanged = leader.term > 0 && other;
        leader.boot = leading.boot();
        leader.namedTerm = 0;
        leader.term = leading.term();
        leader.confirmed = true;
        leader.hearsUs = leading.hearsYou();
        leader.linkLost = false;
        leader.searches = 0;
        leader.heardAt = context.env().nanos();
        leader.hasOwnDownStamp = leading.yourDownStamp();
        if (leading.downStamp() == 0 || !leading.hostsDown().isEmpty()) {
            hostsReportedDown -= leader.hostsDown.size();
            leader.hostsDown = Set.copyOf(leading.hostsDown());
            leader.downStamp = leading.downStamp();
            hostsReportedDown += leader.hostsDown.size();
        }
        leader.grant = leading.grant();
        leader.spentBytes = 0;
        leader.gatherNanos = leading.gatherNanos();
        if (news && context.leading()) {
            peers.send(from, announcementTo(leader));
        }
        return news;
    }

    /** The server that leads each group, where it hears one. */
    Map<Integer, String> table() {
        Map<Integer, String> table = new TreeMap<>();
        leaders.values().stream()
                .filter(leader -> leader.confirmed)
                .forEach(leader -> table.put(leader.peer.group, leader.peer.server));
        return table;
    }

    /** Has that server asked first from now on. False if it knows no such group, or itself leads and hears its leader. */
    boolean guess(int group, String server) {
        Leader leader = leaders.get(group);
        if (leader == null || (leader.confirmed && context.leading())) {
            return false;
        }
        leader.peer = peers.peer(server, group);
        return true;
    }

    /** Follows a follower's word at once. Once for each term, so that two of them cannot send it back and forth. */
    void redirected(int group, GroupFrame.LedBy word) {
        Leader leader = leaders.get(group);
        if (leader != null && word.term() > leader.namedTerm && guess(group, word.server())) {
            leader.namedTerm = word.term();
            ask(group, 1, context.leading() ? announcementTo(leader) : scouting(group, true));
        }
    }

    /** Says whether that was the link to a group's leader. */
    boolean closed(Peers.Peer peer) {
        Leader leader = leaders.get(peer.group);
        if (leader == null || leader.peer != peer || leader.searches > 1 || leader.linkLost) {
            return false;
        }
        lose(leader);
        leader.linkLost = true;
        leader.searches = 0;
        leader.announceAt = context.env().nanos();
        plan(leader);
        return true;
    }

    /** Only while leading. */
    void tick(List<String> hostsDown, Grant grant, Credits.Load load) {
        long now = context.env().nanos();
        ticks++;
        if (!context.topology().district(context.group()).isEmpty()) {
            context.env().relays().noteLeading(now);
        }
        credits.review(now, load);
        boolean changed = now - changeAt >= 0 && (!hostsDown.equals(ownHostsDown) || !grant.equals(ownGrant));
        if (changed) {
            changeAt = now + leaders.size() / CHANGES_TOLD_A_TICK * GroupContext.TICK_NANOS;
            ownGrant = grant;
            if (!hostsDown.equals(ownHostsDown)) {
                ownHostsDown = hostsDown;
                ownDownStamp = hostsDown.isEmpty() ? 0 : now | 1;
            }
            leaders.values().forEach(leader -> visit(leader, true, now));
        }
        credits.takeNews(group -> visit(Objects.requireNonNull(leaders.get(group)), true, now));
        while (!agenda.isEmpty() && now - agenda.first().visitAt >= 0) {
            visit(agenda.first(), false, now);
        }
    }

    private void visit(Leader leader, boolean hasNews, long now) {
        context.count(Counter.TICK_VISITS);
        if (now - leader.heardAt >= STALE_NANOS) {
            lose(leader);
        }
        leader.kept.expire(now);
        boolean urgent = leader.confirmed && hasNews;
        if (urgent || now - leader.announceAt >= 0) {
            announce(leader, urgent, now);
        }
        plan(leader);
    }

    private void announce(Leader leader, boolean urgent, long now) {
        GroupFrame.Leading announcement = announcementTo(leader);
        if (leader.confirmed) {
            peers.send(leader.peer, announcement, urgent ? 0 : Frame.LEISURE_NANOS);
        } else {
            // The roster moves several leaders at once, and their heirs must find each other.
            boolean elsewhere = leader.linkLost
                    || context.topology().members(leader.peer.group).indexOf(leader.peer.server) != 0;
            ask(leader.peer.group, leader.searches++ > 0 ? ALL : elsewhere ? 2 : 1, announcement);
        }
        leader.announceAt =
                now + (leader.confirmed ? ANNOUNCE_NANOS : Math.min(SEARCH_NANOS * leader.searches, ANNOUNCE_NANOS));
    }

    /** Must follow whatever brings its next announcement, or the end of its silence, nearer. */
    private void plan(Leader leader) {
        agenda.remove(leader);
        long staleAt = leader.heardAt + STALE_NANOS;
        leader.visitAt = leader.confirmed && staleAt - leader.announceAt < 0 ? staleAt : leader.announceAt;
        agenda.add(leader);
    }

    private void lose(Leader leader) {
        noteTogether(leader);
        if (leader.confirmed) {
            leader.confirmed = false;
            if (context.leading()) {
                service.leaderLost(leader.peer.group);
            }
        }
    }

    /** Must precede each change to {@link Leader#together}. */
    private void noteTogether(Leader leader) {
        if (leader.together()) {
            leader.togetherTick = ticks;
        }
    }

    /** The likeliest members first, since each may cost a handshake, and a failed server sets off many searches. */
    void ask(int group, int members, GroupFrame frame) {
        Leader leader = Objects.requireNonNull(leaders.get(group));
        Stream.concat(Stream.of(leader.peer.server), context.topology().members(group).stream())
                .distinct()
                .limit(members)
                .forEach(server ->
                        peers.send(peers.peer(server, group), frame, frame.leisurely() ? Frame.LEISURE_NANOS : 0));
    }

    private GroupFrame.Leading announcementTo(Leader leader) {
        GroupFrame.Leading announcement = announcement(leader.peer.group);
        credits.told(leader.peer.group, announcement.grant().mailBytes());
        return announcement;
    }

    GroupFrame.Leading announcement(int to) {
        Leader other = leaders.get(to);
        return new GroupFrame.Leading(
                context.term(),
                other != null && other.hasOwnDownStamp == ownDownStamp ? List.of() : ownHostsDown,
                ownDownStamp,
                other == null ? 0 : other.downStamp,
                ownGrant.withMailBytes(credits.grantTo(to)),
                context.gathering().trunkNanos(),
                connected(to),
                context.landmark().boot(),
                seen.of(to),
                service.takenFrom(to),
                0,
                0);
    }

    GroupFrame.Scouting scouting(int to, boolean urgent) {
        return new GroupFrame.Scouting(seen.of(to), urgent);
    }

    /** After a commit, since a deposed leader may not know of every parcel, and one may be on its way into the log. */
    void answer(Peers.Peer from, GroupFrame.Check check) {
        context.afterCommit(() -> peers.send(
                from,
                new GroupFrame.Checked(
                        check.boot(),
                        context.topology().map().version(),
                        seen.of(from.group),
                        service.takenFrom(from.group))));
    }
}
