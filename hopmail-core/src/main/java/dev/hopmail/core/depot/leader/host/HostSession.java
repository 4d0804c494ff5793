package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.Traits;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameDraft;
import dev.hopmail.core.store.ActiveSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's view of one host: who is seated there, and its session. */
public final class HostSession {
    private static final int SMALL_COMMAND_BYTES = 1 << 10;
    private static final int COMMAND_BACKLOG_BYTES = 16 << 20;
    // These pass bulk on a link, so they have room that larger ones cannot take.
    private static final int PASSING_COMMAND_BYTES = 16 << 10;
    private static final int PASSING_BACKLOG_BYTES = 24 << 20;

    public final String host;
    /** In no order. Each knows its place here, since a hash set of them would be most of a new leader's work. */
    public final List<Resident> agents = new ArrayList<>();

    /** For the agents whose copies it could not keep. */
    final ArrayDeque<DepotRecord.Attach> reloads = new ArrayDeque<>();

    /** The latest of its links that this leader has met. */
    public Uplinks.@Nullable Uplink uplink;
    /** Whether it has been sent a welcome on that link, and no farewell. */
    public boolean welcomed;
    /** The version of its last move to this district for which its old depot has let it go. */
    public long cededAt;
    /** The map's version when this leader last sent it a farewell. */
    long dismissedAt;
    /** Its move to another district waits although it is not heard, so this depot must rescue its agents. */
    public boolean keptBack;

    /** Whether its offer on that link has been answered, so that agents, mail and effects may be sent. */
    public boolean ready;
    /** Whether this leader has ever answered an offer of it. Until then none of its agents is loaded. */
    boolean everReady;
    /** Of the process whose offer it answered last. */
    long readyBoot;
    /** Declared failed, until its next session. */
    public boolean down;
    /** Not heard since this member started. It may only be booting, so its agents wait, but no more are sent. */
    public boolean missing;

    /** Its drain is known, and no hop to it that was decided before is still on its way through the log. */
    public boolean drainKnown;

    /** The leader's tick at which its map last lacked this host, which had not been removed. */
    public long unknownAt = Integer.MIN_VALUE;

    public final Leases leases;
    public final SessionHolds holds = new SessionHolds(this);

    final DeliveryWindow window = new DeliveryWindow();

    /** Shared with the other hosts' sessions. */
    final FrameDraft delivery;

    final Traits traits;
    /** Ends of parkings that have been proposed and not applied. */
    int releases;

    final int number;

    private final ActiveSet<HostSession> all;
    private final GroupContext<?> context;
    private ClusterMap.@Nullable Host inMap;
    private long lookedUpAt = -1;
    private long releasingBytes;
    // This session's turns, by weight.
    public long turnsReceived;

    public long turnsPulsed;
    public long turnsApplied;
    /** Of the timers' turns that it has sent since a ping of its was last answered. */
    public long timerWeight;
    /** What its last pulse granted. */
    public int turnWindow = Integer.MAX_VALUE;
    /** As in {@code HostFrame.LeastGap}. */
    public long leastGapNanos = Long.MAX_VALUE;

    /** It must be the next that is added to {@code all}. */
    HostSession(String host, ActiveSet<HostSession> all, FrameDraft delivery, GroupContext<?> context, Traits traits) {
        this.all = all;
        this.number = all.size();
        this.traits = traits;
        this.context = context;
        this.host = host;
        this.leases = new Leases(context.env());
        this.delivery = delivery;
    }

    /** Whether it waits for a welcome, for reloads, or for room for large mail. */
    boolean needsTicks() {
        return (!welcomed && uplink != null && uplink.open) || !reloads.isEmpty() || !window.hungry.isEmpty();
    }

    /** Must follow whatever makes {@link #needsTicks} true. */
    void wake() {
        all.wake(number);
    }

    void reload(DepotRecord.Attach attach) {
        reloads.add(attach);
        wake();
    }

    public boolean shunned() {
        return down || missing;
    }

    /** As the map has it, or null. Every tick asks this of every host, so it is looked up once for each map. */
    public ClusterMap.@Nullable Host inMap() {
        Topology topology = context.topology();
        if (lookedUpAt != topology.map().version()) {
            lookedUpAt = topology.map().version();
            inMap = topology.host(host);
        }
        return inMap;
    }

    /** Whether it is changing district, so that more of its agents may come. */
    public boolean moving() {
        ClusterMap.Host known = inMap();
        return known != null && known.move() != null;
    }

    /** For operators. A host is not down for being between two depots. */
    public boolean up() {
        return inSession() || (moving() && uplink != null && uplink.isHeard());
    }

    public boolean inSession() {
        return ready && uplink != null && uplink.open;
    }

    /** Whether it is here and about to be in session, as after an election. */
    boolean resuming() {
        return welcomed && uplink != null && uplink.open;
    }

    // A host's turns keep to within a second of its depot, though the first beats of a new process do not show it yet.
    private static final long MOST_AHEAD_MICROS = 2_000_000;

    /** Never under 0, since a beat that was slow to come makes a clock seem behind. */
    public long clockAheadMicros() {
        return uplink == null ? 0 : Math.clamp(uplink.turnOffsetMicros, 0, MOST_AHEAD_MICROS);
    }

    /** That of the process which has the session. */
    public long boot() {
        return uplink == null ? 0 : uplink.boot;
    }

    long backlogBytes() {
        return uplink == null ? 0 : uplink.link.backlogBytes();
    }

    /**
     * Takes room on the link for a command that is about to be released, or says that it must wait. Each is a copy that no budget
     * counts, and a host with too much unread is not read, and so gets no lease to perform them.
     */
    public boolean admitsCommand(long bytes) {
        if (bytes <= SMALL_COMMAND_BYTES) {
            return true;
        } else if (backlogBytes() + releasingBytes
                > (bytes <= PASSING_COMMAND_BYTES ? PASSING_BACKLOG_BYTES : COMMAND_BACKLOG_BYTES)) {
            return false;
        }
        releasingBytes += bytes;
        context.afterCommit(() -> releasingBytes -= bytes);
        return true;
    }

    public void send(Frame frame) {
        if (uplink != null && inSession()) {
            uplink.link.send(frame);
        }
    }

    /** Sends {@link #delivery}, which holds an agent's letter, with the link's next packet. */
    void sendLetter() {
        if (uplink != null && inSession()) {
            uplink.link.sendSpaced(delivery, context.gathering().delivering(leastGapNanos));
        }
    }
}
