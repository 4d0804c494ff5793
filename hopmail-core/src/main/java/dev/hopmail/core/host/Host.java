package dev.hopmail.core.host;

import dev.hopmail.api.Connector;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Runs the agents that its depot seats on it. It keeps nothing that only it has, so it may die at any moment. */
public final class Host implements Node {
    // On a slow uplink, timers add nothing to a queue that mail would have to wait in.
    private static final long BACKLOG_BYTES = 256 << 10;
    // A little under its leader's, so that timers and mail share a burst and neither waits a whole beat.
    private static final long PACE_NANOS = 700_000;

    // A burst's wake-ups and packets cost as much as ten turns, so a host with many lets more of them gather.
    private static final long LONG_PACE_NANOS = 1_500_000;
    private static final int MANY_TURNS_A_BEAT = 2_000;

    private final Env env;
    private final DepotLinks depotLinks;
    private final FleetView fleet;
    private final Scheduler scheduler;
    private final Performer performer;
    private final Long2ObjectHashMap<Guest> guests = new Long2ObjectHashMap<>();
    private final Map<Long, Out> loading = new HashMap<>();
    private final TurnWindow window;
    /** In the order of the unanswered offer. One that was busy stands there as attachment 0, which nobody has. */
    private List<Guest> offered = List.of();

    private @Nullable Link uplink;
    private long term;
    private long gatherNanos;
    private boolean heardUplink;
    private int turnsThisBeat;
    private int turnsLastBeat;

    private volatile boolean inSession;
    private volatile int agents;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();

    /**
     * Makes a host.
     *
     * @param seeds the addresses of any servers, which tell it where its depot is
     * @param handlers runs agents' code, which may block
     */
    public Host(
            Env env,
            String name,
            List<String> seeds,
            Code code,
            Map<String, Connector> connectors,
            Handlers handlers,
            Tuning tuning) {
        this.env = env;
        this.window = new TurnWindow(env);
        this.fleet = new FleetView(env, seeds);
        this.scheduler = new Scheduler(
                new Workshop(env, name, code, connectors, fleet), handlers, guests, new Front(), window, tuning);
        this.depotLinks = new DepotLinks(env, seeds, code, this::lost, this::codeReady);
        this.performer = new Performer(env, name, connectors, this::send);
    }

    /** Completes when its first session begins. */
    public CompletableFuture<Void> ready() {
        return ready;
    }

    /** Sets who hears, on the host's thread, of its district now and whenever that changes. From any thread. */
    public void onDistrict(Consumer<District> listener) {
        env.execute(() -> depotLinks.onDistrict(listener));
    }

    /** Tells the roster its labels and devices, and completes once agents can find it by them. From any thread. */
    public CompletableFuture<Void> describe(HostProfile profile) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        env.execute(() -> fleet.describe(profile, done));
        return done;
    }

    /** Whether it is in session with its depot's leader. From any thread. */
    public boolean inSession() {
        return inSession;
    }

    /** How many agents it runs. From any thread. */
    public int agents() {
        return agents;
    }

    @Override
    public void start() {
        depotLinks.start();
        // One wake-up serves both. From a random phase, so that a fleet that starts together does not beat together.
        env.schedule(
                env.random().nextLong(HostFrame.Beat.INTERVAL_NANOS),
                () -> env.every(HostFrame.Beat.INTERVAL_NANOS, () -> {
                    if (heardUplink && uplink != null) {
                        depotLinks.alive(uplink);
                    }
                    heardUplink = false;
                    turnsLastBeat = turnsThisBeat;
                    turnsThisBeat = 0;
                    depotLinks.beat(
                            window.holdsTimers(scheduler.timersLateMicros()) ? 1 + scheduler.timersLateMicros() : 0);
                    scheduler.checkHandlers();
                    performer.beat();
                }));
    }

    @Override
    public void receive(Link link, Frame frame) {
        if (frame instanceof DepotFrame.Deliver(long attachment, Entry entry) && link.equals(uplink)) {
            heardUplink = true;
            scheduler.deliver(attachment, entry);
            return;
        }
        depotLinks.heard(link, frame);
        if (frame instanceof DepotFrame.Welcome welcome && welcome.term() >= term) {
            offer(link, welcome.term());
        } else if (frame instanceof DepotFrame fromLeader && link.equals(uplink)) {
            obey(fromLeader);
        } else {
            fleet.receive(link, frame);
        }
    }

    /** Stops every agent and offers the copies at rest. The leader keeps those whose every turn committed. */
    private void offer(Link link, long newTerm) {
        uplink = link;
        term = newTerm;
        inSession = false;
        window.reset();
        loading.clear();
        scheduler.forgetMail();
        offered = new ArrayList<>(guests.values());
        long[] pairs = new long[2 * offered.size()];
        for (int i = 0; i < offered.size(); i++) {
            Guest guest = offered.get(i);
            if (guest.busy) {
                drop(guest);
            } else {
                guest.inbox = null;
                guest.backlogs = Map.of();
                guest.timersHeld = false;
                pairs[2 * i] = guest.attachment;
                pairs[2 * i + 1] = guest.turns;
            }
        }
        link.send(new HostFrame.Offer(newTerm, pairs));
    }

    private void obey(DepotFrame frame) {
        switch (frame) {
            case DepotFrame.Pulse pulse -> {
                if (pulse.term() == term) {
                    gatherNanos = pulse.gatherNanos();
                    window.granted(pulse, scheduler.timersLateMicros());
                }
            }
            case DepotFrame.HoldTimers(long attachment, boolean hold) -> {
                Guest guest = guests.get(attachment);
                if (guest != null) {
                    guest.timersHeld = hold;
                    scheduler.wake(guest);
                }
            }
            case DepotFrame.Keep keep -> keep(BitSet.valueOf(keep.bits()));
            case DepotFrame.Load load -> load(load);
            case DepotFrame.Evict(long attachment) -> {
                loading.remove(attachment);
                Guest guest = guests.get(attachment);
                if (guest != null) {
                    drop(guest);
                }
            }
            case DepotFrame.Backlog backlog -> {
                Guest guest = guests.get(backlog.attachment());
                if (guest != null) {
                    guest.noteBacklog(backlog);
                    scheduler.backlogChanged(guest);
                }
            }
            case DepotFrame.Go go -> scheduler.go(go);
            case DepotFrame.Perform order -> performer.perform(order);
            case DepotFrame.AskAttempts question -> performer.answer(question);
            case DepotFrame.Deliver _, DepotFrame.Welcome _, DepotFrame.Redistricted _ -> {}
        }
    }

    private void keep(BitSet kept) {
        for (int i = 0; i < offered.size(); i++) {
            if (kept.get(i)) {
                scheduler.wake(offered.get(i));
            } else {
                drop(offered.get(i));
            }
        }
        offered = List.of();
        inSession = true;
        ready.complete(null);
    }

    private void load(DepotFrame.Load load) {
        Slice whole = load.piece().length() == load.wholeBytes() ? load.piece() : join(load);
        if (whole == null) {
            send(new HostFrame.TookPiece(load.attachment()));
            return;
        }
        Guest guest = new Guest(load.attachment(), Codec.of(WorkingCopy.class).decode(whole, Codec.FORMAT));
        Invariant.check(guests.put(guest.attachment, guest) == null, "an attachment is loaded at most once");
        scheduler.wake(guest);
    }

    /** Null until the last piece. */
    private @Nullable Slice join(DepotFrame.Load load) {
        Out joined = loading.computeIfAbsent(load.attachment(), _ -> new Out(load.wholeBytes()));
        joined.writeRaw(load.piece().array(), load.piece().from(), load.piece().length());
        if (joined.size() < load.wholeBytes()) {
            return null;
        }
        loading.remove(load.attachment());
        return Slice.of(joined.array());
    }

    private void codeReady() {
        guests.values().forEach(Job::releaseInstance);
        scheduler.codeReady();
    }

    private void drop(Guest guest) {
        guest.dropped = true;
        guest.inbox = null;
        guests.remove(guest.attachment);
        scheduler.dropped(guest);
    }

    /** Out of session a frame is lost, and the next offer or release makes up for it. */
    private void send(HostFrame frame) {
        if (uplink != null && inSession) {
            turnsThisBeat++;
            uplink.send(frame, gatherNanos);
            if (frame instanceof HostFrame.Turned turn) {
                window.sent(turn);
            }
        }
    }

    @Override
    public void arriving(Link link) {
        depotLinks.alive(link);
    }

    @Override
    public void closed(Link link) {
        depotLinks.closed(link);
        fleet.closed(link);
    }

    private void lost(Link link) {
        if (link.equals(uplink)) {
            uplink = null;
            inSession = false;
        }
    }

    @Override
    public void flush() {
        if (agents != guests.size()) {
            agents = guests.size();
        }
        if (inSession) {
            scheduler.dispatch(depotLinks.codePending());
            if (window.pingDue()) {
                send(window.ping());
            }
        }
    }

    @Override
    public long paceNanos() {
        return turnsLastBeat > MANY_TURNS_A_BEAT ? LONG_PACE_NANOS : PACE_NANOS;
    }

    private final class Front implements Scheduler.Desk {
        @Override
        public void send(HostFrame frame) {
            Host.this.send(frame);
        }

        @Override
        public boolean uplinkBusy() {
            return uplink == null || uplink.backlogBytes() - window.heavyWeight() > BACKLOG_BYTES;
        }

        @Override
        public void drop(Guest guest) {
            Host.this.drop(guest);
        }
    }
}
