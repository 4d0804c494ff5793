package dev.hopmail.core.depot;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.depot.leader.DepotLeader;
import dev.hopmail.core.depot.leader.Intake;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.leader.query.Distributions;
import dev.hopmail.core.depot.state.CompactRecords;
import dev.hopmail.core.depot.state.DepotEvents;
import dev.hopmail.core.depot.state.DepotItem;
import dev.hopmail.core.depot.state.DepotMachine;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotRewrite;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.ClaimFrame;
import dev.hopmail.core.group.EntryHeader;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.RecordLayout;
import dev.hopmail.core.group.Service;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.route.Bulletins;
import dev.hopmail.core.route.Desk;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One member's depot: the replicated state, its links to the district's hosts and, while it leads, the leader's work. */
public final class Depot implements Service<DepotRecord> {
    private static final int MOST_TICKS_AT_ONCE = 5;

    private final GroupContext<DepotRecord> context;
    private final Uplinks uplinks;
    private final Distributions distributions = new Distributions();
    private final Hints hints;
    private final Silences silences;
    private final DepotBriefing briefing;
    private final MapCheck mapCheck;
    private long tickedAt;
    private DepotMachine machine;
    private @Nullable DepotLeader leader;

    public Depot(GroupContext<DepotRecord> context) {
        this.context = context;
        this.mapCheck = new MapCheck(context);
        this.tickedAt = context.env().nanos();
        this.uplinks = new Uplinks(context);
        // Bulletins keep hints true, so they may last as long as pointers.
        this.hints = new Hints(
                context.tuning().pointerTtlMillis() * 500_000L, context.env().nanos());
        this.silences = new Silences(uplinks);
        this.briefing = new DepotBriefing(context, hints, silences);
        this.machine = new DepotMachine(context);
    }

    @Override
    public RecordLayout<DepotRecord> layout() {
        return new CompactRecords();
    }

    @Override
    public void apply(DepotRecord record, long micros) {
        machine.apply(record, micros);
    }

    @Override
    public void applyAll(In records, long micros) {
        if (leader != null) {
            leader.beforeEntry();
        }
        machine.apply(records, micros);
        if (leader != null) {
            leader.afterEntry();
        }
        state().relieve();
    }

    @Override
    public void beginEntry(EntryHeader header) {
        machine.rules.format = header.format();
        machine.rules.steady = header.steady();
    }

    @Override
    public Iterator<byte[]> snapshot(int stepBytes) {
        return machine.rules.state.snapshot(stepBytes);
    }

    @Override
    public void clear() {
        state().close();
        machine = new DepotMachine(context);
    }

    @Override
    public void restore(byte[] chunk) {
        Chunks.unpack(DepotItem.class, chunk, machine.rules.state::restore);
    }

    @Override
    public void lead() {
        silences.inherit();
        uplinks.endRests();
        leader = new DepotLeader(
                context, machine.rules.state, machine.lookahead, uplinks, hints, distributions, mapCheck);
        machine.rules.events = leader;
        briefing.passTo(leader.addresses());
        leader.start();
    }

    @Override
    public void follow() {
        Objects.requireNonNull(leader).stop();
        leader = null;
        mapCheck.forget();

        machine.rules.events = DepotEvents.NONE;
    }

    @Override
    public void call(Link link, long id, Identity caller, Request request) {
        Objects.requireNonNull(leader).call(link, id, caller, request);
    }

    @Override
    public boolean readsInPlace(int tag) {
        return leader != null && (tag == HostFrame.TURNED || tag == Envelope.TAG);
    }

    @Override
    public void receive(Link link, Frame frame) {
        boolean fromServer = link.peer().role() == Identity.Role.SERVER;
        if (frame instanceof FrameBytes bytes) {
            Intake intake = Objects.requireNonNull(leader).intake();
            if (fromServer && bytes.tag() == Envelope.TAG) {
                long cost = intake.addEnvelopes(bytes);
                context.took(link.peerGroup(), cost);
                leader.admission().mailTaken(cost);
            } else if (!fromServer && bytes.tag() == HostFrame.TURNED) {
                Uplinks.Uplink uplink = uplinks.heard(link, frame);
                if (uplink != null) {
                    intake.addTurns(uplink, bytes);
                }
            }
        } else if (fromServer && frame instanceof ClaimFrame claim) {
            context.headroom().claims().receive(link.peer().name(), link.peerGroup(), claim, link::send);
        } else if (fromServer && frame instanceof RouteFrame.Bulletin bulletin) {
            Bulletins.read(link.peerGroup(), bulletin, hints, key -> {
                if (leader != null) {
                    leader.addresses().correct(key, link.peerGroup());
                }
            });
        } else if (fromServer && !mapCheck.takes(link, frame) && leader != null) {
            // Acknowledgments come with most bursts, and have no order to keep.
            if (!(frame instanceof RouteFrame.Saved)) {
                drain();
            }
            leader.fromGroup(link.peerGroup(), frame);
        } else if (!fromServer && frame instanceof HostFrame hostFrame) {
            fromHost(link, hostFrame);
        } else if (fromServer) {
            Desk.refuseIfHalted(context, frame);
        }
    }

    private void fromHost(Link link, HostFrame frame) {
        Uplinks.Uplink uplink = uplinks.heard(link, frame);
        if (uplink != null && leader != null) {
            drain();
            leader.fromHost(uplink, frame);
        } else if (uplink != null && frame instanceof HostFrame.Beat && uplink.answerDue()) {
            link.send(DepotFrame.Pulse.FOLLOWING);
        }
    }

    private void drain() {
        if (leader != null) {
            leader.intake().drain();
        }
    }

    @Override
    public void flush() {
        drain();
    }

    @Override
    public void arriving(Link link) {
        uplinks.arriving(link);
    }

    @Override
    public void closed(Link link) {
        drain();
        uplinks.closed(link);
        mapCheck.closed(link);
        if (leader != null) {
            leader.closed(link);
        }
    }

    @Override
    public void topologyChanged() {
        uplinks.topologyChanged();
    }

    @Override
    public void tick() {
        machine.rules.state.tidy(context.headroom().spare() < 0);
        tickUplinks();
        briefing.tick();
        hints.tick(context.env().nanos());
        hints.growWithin(
                context.headroom().budget(),
                context.topology().depotsOn(context.server()).size());
        if (leader != null) {
            leader.tick();
            mapCheck.tick();
        }
    }

    /** A busy thread skips ticks, and would take twice as long to miss a host. A pause still counts for only a few. */
    private void tickUplinks() {
        long now = context.env().nanos();
        long due = (now - tickedAt + GroupContext.TICK_NANOS / 2) / GroupContext.TICK_NANOS;
        tickedAt = now;
        for (int i = Math.clamp(due, 1, MOST_TICKS_AT_ONCE); i > 0; i--) {
            uplinks.tick();
        }
    }

    /** For a restore that has replayed into it. */
    public DepotRewrite rewrite(int level, long micros) {
        return new DepotRewrite(machine.rules, level, micros);
    }

    /** For whoever has replayed a backup into it. */
    public DepotState state() {
        return machine.rules.state;
    }

    /** For simulations: whether it has applied an entry since it was cleared, and so holds no mere part of a snapshot. */
    public boolean hasApplied() {
        return machine.rules.format != 0;
    }

    /** For simulations, which may look at all of them at once. */
    public Stream<Resident> residents() {
        return machine.rules.state.agents().stream();
    }

    @Override
    public boolean behind() {
        return Objects.requireNonNull(leader).admission().behind();
    }

    @Override
    public boolean strained() {
        return Objects.requireNonNull(leader).admission().strained();
    }

    @Override
    public Iterator<GroupFrame.Briefing> briefing() {
        return briefing.of(Objects.requireNonNull(leader).addresses());
    }

    @Override
    public void briefed(GroupFrame.Briefing piece) {
        briefing.take(piece, state());
    }

    @Override
    public void finishWork(Runnable finished) {
        Objects.requireNonNull(leader).windDown().begin(finished);
    }

    @Override
    public void resumeWork() {
        Objects.requireNonNull(leader).windDown().cancel();
    }

    @Override
    public long issuedTo(int group) {
        return machine.rules.state.outbound.issuedTo(group);
    }

    @Override
    public long takenFrom(int group) {
        return machine.rules.state.inbound.takenFrom(group);
    }

    @Override
    public void leaderChanged(int group) {
        Objects.requireNonNull(leader).leaderChanged(group);
    }

    @Override
    public void leaderLost(int group) {
        if (leader != null) {
            leader.leaderLost(group);
        }
    }

    @Override
    public int hostsHeard() {
        return uplinks.heardLately();
    }

    @Override
    public int hostsStranded() {
        return uplinks.stranded();
    }

    @Override
    public long strandings() {
        return uplinks.wakings();
    }

    @Override
    public List<String> hostsDown() {
        return Objects.requireNonNull(leader).hostsDown();
    }

    @Override
    public Grant grant(Grant usual) {
        Grant grant = leader == null ? usual : leader.grant(usual);
        boolean silent = leader == null || leader.districtSilent();
        return silent && context.env().levels().has(Feature.SILENT_DISTRICTS) ? grant.withoutHops() : grant;
    }

    @Override
    public HoldAnswer.Known holds() {
        return HoldAnswer.Known.in(state().holds.book);
    }

    @Override
    public long footprint() {
        return machine.rules.state.footprint();
    }

    @Override
    public boolean cannotSpill() {
        return state().cannotSpill();
    }

    @Override
    public long spilledBytes() {
        return state().spilledBytes();
    }

    @Override
    public long copiedBytes() {
        return machine.rules.editedBytes;
    }

    @Override
    public long turnsApplied() {
        return machine.rules.turnsApplied;
    }

    @Override
    public long agents() {
        DepotState state = machine.rules.state;
        return (long) state.agents().size() - state.totals.traits.ended();
    }

    /** For the simulator: checks, by a pass over every agent, that a leader has left no work undone. */
    public void audit() {
        uplinks.audit();
        if (leader != null) {
            leader.audit();
        }
    }

    /** For the simulator, since it holds up the member for a pass over every agent. Null unless it leads. */
    public @Nullable DepotStatus statusAtOnce() {
        return leader == null ? null : leader.statusAtOnce();
    }

    @Override
    public void depotStatus(Consumer<@Nullable DepotStatus> answer) {
        if (leader == null) {
            answer.accept(null);
        } else {
            leader.status(answer);
        }
    }
}
