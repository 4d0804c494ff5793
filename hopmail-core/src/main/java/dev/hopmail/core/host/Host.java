package dev.hopmail.core.host;

import dev.hopmail.api.Connector;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.BytePool;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.spool.SpoolDisk;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Runs the agents that its depot seats on it. It may die at any moment: only its spool and its record of commands are its alone, and those are on its disk. */
public final class Host implements Node {
    // On a slow uplink, timers add nothing to a queue that mail would have to wait in.
    private static final long BACKLOG_BYTES = 256 << 10;
    // A little under its leader's, so that timers and mail share a burst and neither waits a whole beat.
    private static final long PACE_NANOS = 700_000;

    // A burst's wake-ups and packets cost as much as ten turns, so on a host with many, timers wait for the next mail.
    // That comes once for each of its leader's batches, and their turns could commit no sooner.
    private static final long TIMER_SLACK_NANOS = 3_000_000;
    private static final int MANY_TURNS_A_BEAT = 2_000;
    // A short loop that runs often is soon compiled, whereas one long one would mostly be interpreted.
    private static final int OFFERED_AT_ONCE = 16;
    // With fewer, a beat that waited for company would mostly cost a wake-up and save no packet.
    private static final int SOME_TURNS_A_BEAT = 10;
    private static final int BEATS_TO_TELL_OF_CRASH = 128;

    private final Env env;
    private final DepotLinks depotLinks;
    private final FleetView fleet;
    private final HostContext context;
    private final Scheduler scheduler;
    private final CommandLeases commandLeases;
    private final Interlock interlock;
    private final Performer performer;
    private final Description description;
    private final Inlets inlets;
    private final Long2ObjectHashMap<Guest> guests = new Long2ObjectHashMap<>();
    private final AgentLoader loader;
    /** By attachment, those who wait to hear that a turn's failure has committed. */
    private final Map<Long, CompletableFuture<Boolean>> blamed = new HashMap<>();

    private final LargeFrames large;
    private final Readings readings;
    private final TurnWindow window;
    /** In the order of the unanswered offer. One that was busy stands there as attachment 0, which nobody has. */
    private List<Guest> offered = List.of();

    private @Nullable Link uplink;
    /** That of the last welcome, which numbered its term and the guests' attachments. */
    private int depot;

    private long term;
    private long offeredNanos;
    private long gatherNanos;
    private boolean heardUplink;
    private int seated;
    private int turnsThisBeat;
    private int turnsLastBeat;
    private int beatsSinceCrashTold;

    private volatile boolean inSession;
    private volatile int agents;
    private volatile boolean performing;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();

    /**
     * Makes a host.
     *
     * @param seeds the addresses of any servers, which tell it where its depot is
     * @param handlers runs agents' code, which may block
     * @param endedBoots each {@link #boot} of this host's earlier processes that are known to have ended
     */
    public Host(
            Env env,
            String name,
            List<String> seeds,
            Code code,
            Map<String, Connector> connectors,
            Handlers handlers,
            List<Long> endedBoots,
            Confirmations confirmations,
            Seen seen,
            CommandStore commands,
            SpoolDisk spool,
            BlackBox box,
            Tuning tuning) {
        this.env = env;
        BytePool pool = AgentLoader.poolOf(handlers);
        this.large = new LargeFrames(this::transmit, pool);
        this.readings = new Readings(env, env::nanos, pool);
        this.window = new TurnWindow(env, large::turnBytes);
        this.fleet = new FleetView(env, seeds);
        this.commandLeases = new CommandLeases(env, this::renewLease);
        this.depotLinks = new DepotLinks(env, seeds, seen, code, this::renewal, this::lost, this::codeReady);
        this.loader = new AgentLoader(env, handlers, this::send, this::loaded, pool);
        TurnRoom room = new TurnRoom(env, handlers, pool, loader, this::finishedTurnBytes);
        this.context = new HostContext(
                env, depotLinks.clock(), name, code, depotLinks.choice(), connectors, fleet, room, this::level, box);
        this.scheduler = new Scheduler(context, handlers, guests, new Front(), window, tuning);
        this.interlock = new Interlock(context, commands, this::inSession);
        depotLinks.onDistrict(interlock::heard);
        this.performer =
                new Performer(context, endedBoots, confirmations, commandLeases, interlock, readings, this::send);
        this.inlets = new Inlets(env, name, connectors, spool, depotLinks.clock(), this::inSession, context.salt());
        depotLinks.reportDevices(inlets::eventsLost, inlets::unreachable, inlets::backlogs);
        this.description = new Description(env, fleet, this::inSession, inlets::spoolLife);
    }

    /** Tells this process from any other under its name. From any thread. */
    public long boot() {
        return context.salt();
    }

    /** Its line is paid for by the byte, so it beats rarely while it has nothing to do. From any thread. */
    public void meter() {
        env.execute(depotLinks::meter);
    }

    /** Completes when its first session begins. */
    public CompletableFuture<Void> ready() {
        return ready;
    }

    /** Sets who hears, on the host's thread, of its district now and whenever that changes. From any thread. */
    public void onDistrict(Consumer<District> listener) {
        env.execute(() -> depotLinks.onDistrict(listener.andThen(interlock::heard)));
    }

    /**
     * Tells the roster its labels and devices, and completes once agents can find it by them. It waits for a
     * session, which a second process under a running host's name is refused. From any thread.
     */
    public CompletableFuture<Void> describe(HostProfile profile) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        env.execute(() -> description.set(profile, done));
        return done;
    }

    /**
     * Has the agent paused whose handler, on that thread, is ending this process. Gives true once that has committed, and
     * false at once if no handler runs there. From any thread.
     */
    public CompletableFuture<Boolean> blameForExit(Thread thread) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        env.execute(() -> {
            long attachment = scheduler.blame(thread, "it called System.exit");
            if (attachment == 0) {
                done.complete(false);
            } else {
                blamed.put(attachment, done);
            }
        });
        return done;
    }

    /** Whether it is in session with its depot's leader. From any thread. */
    public boolean inSession() {
        return inSession;
    }

    /** How many agents it has, also those that are paused or wait for a hop, but not the parked. From any thread. */
    public int agents() {
        return agents;
    }

    /** For a simulation, which alone can know that every machine's clock was set at one moment. */
    public void allClocksWereSet() {
        depotLinks.clock().forget();
    }

    /** Whether an attempt at a device is under way. From any thread. */
    public boolean performing() {
        return performing;
    }

    @Override
    public void start() {
        depotLinks.start(boot());
        inlets.start();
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
                    depotLinks.offerGap(inSession && gatherNanos > 0 && turnsLastBeat > SOME_TURNS_A_BEAT);
                    depotLinks.beat(
                            window.holdsTimers(scheduler.timersLateMicros()) ? 1 + scheduler.timersLateMicros() : 0,
                            turnsLastBeat > SOME_TURNS_A_BEAT,
                            inSession && turnsLastBeat == 0 && !needsLease());
                    scheduler.checkHandlers();
                    loader.beat();
                    tellOfCanary();

                    tellOfCrash();
                }));
    }

    @Override
    public void receive(Link link, Frame frame) {
        if (frame instanceof DepotFrame.Deliver mail && link.equals(uplink)) {
            heardUplink = true;
            deliver(mail);
            return;
        }
        depotLinks.heard(link, frame);
        if (frame instanceof DepotFrame.Welcome welcome) {
            welcomed(link, welcome);
        } else if (frame instanceof DepotFrame fromLeader && link.equals(uplink)) {
            obey(fromLeader);
        } else if (frame instanceof GroupFrame.Probe(long sentAt)) {
            link.send(new GroupFrame.Echo(sentAt));
        } else if (frame instanceof CallFrame.Return answer && (link.equals(uplink) || depotLinks.depotAt(link) != 0)) {
            inlets.answered(answer);
        } else {
            fleet.receive(link, frame);
        }
    }

    /** A handler's thread sees at least what was so when its job began. The leader checks again. */
    private int level() {
        Link link = uplink;
        return link == null ? env.levels().current() : link.level();
    }

    private void renewLease() {
        depotLinks.beatToLeader();
    }

    private long renewal() {
        return needsLease() ? commandLeases.ask() : 0;
    }

    private boolean needsLease() {
        return performer.busy() || commandLeases.neededLately();
    }

    private void deliver(DepotFrame.Deliver mail) {
        if (!loader.defers(mail.attachment(), mail)) {
            scheduler.deliver(mail.attachment(), mail.entry());
        }
    }

    private void welcomed(Link link, DepotFrame.Welcome welcome) {
        long newTerm = welcome.term();
        int by = depotLinks.depotOf(welcome, link);
        if (by == 0 || (by == depot && newTerm < term)) {
            return;
        }
        if (by != depot) {
            // The new depot may have given the same numbers to other agents.
            List.copyOf(guests.values()).forEach(this::drop);
            blamed.values().forEach(blame -> blame.complete(false));
            blamed.clear();
            depot = by;
        }
        depotLinks.uplinkIs(link);
        offer(link, newTerm);
    }

    /** Stops every agent and offers the copies at rest. The leader keeps those whose every turn committed. */
    private void offer(Link link, long newTerm) {
        uplink = link;
        term = newTerm;
        inSession = false;
        commandLeases.sessionEnded();
        window.reset();
        large.clear();
        loader.evictAll();
        scheduler.forgetMail();
        offered = new ArrayList<>(guests.values());
        long[] pairs = new long[2 * offered.size()];
        for (int from = 0; from < offered.size(); from += OFFERED_AT_ONCE) {
            stopGuests(from, Math.min(from + OFFERED_AT_ONCE, offered.size()), pairs);
        }
        offeredNanos = commandLeases.ask();
        link.send(interlock.holds.offer(newTerm, pairs, env.eras().own().number(), link.level()));
    }

    private void stopGuests(int from, int to, long[] pairs) {
        for (int i = from; i < to; i++) {
            Guest guest = offered.get(i);
            if (guest.busy) {
                drop(guest);
            } else {
                if (guest.timersHeld || guest.awaitsHop()) {
                    guest.timersHeld = false;
                    guest.turnsStayed = guest.turns;
                    scheduler.wake(guest);
                }
                guest.inbox = null;
                guest.timerPasses = 0;
                pairs[2 * i] = guest.attachment;
                pairs[2 * i + 1] = guest.turns;
            }
        }
    }

    private void obey(DepotFrame frame) {
        switch (frame) {
            case DepotFrame.Pulse pulse -> {
                if (pulse.term() == term) {
                    commandLeases.heardLeader();
                    gatherNanos = pulse.gatherNanos();
                    seated = pulse.agents();
                    window.granted(pulse, scheduler.timersLateMicros());
                }
            }
            case DepotFrame.HoldTimers(long attachment, boolean hold) -> {
                Guest guest = guestFor(attachment, frame);
                if (guest != null) {
                    guest.timersHeld = hold;
                    scheduler.wake(guest);
                }
            }
            case DepotFrame.Overtake(long attachment, String timer) -> {
                Guest guest = guestFor(attachment, frame);
                if (guest != null) {
                    guest.overtaker = timer;
                    scheduler.wake(guest);
                }
            }
            case DepotFrame.PassTimers(long attachment, int timers) -> {
                Guest guest = guestFor(attachment, frame);
                if (guest != null) {
                    guest.timerPasses = timers;
                    scheduler.wake(guest);
                }
            }
            case DepotFrame.Time time -> {
                // This answer may have passed a hold on its way here.
                if (time.holds() == interlock.holds.digest()) {
                    commandLeases.answered(time.askedNanos());
                }
            }
            case DepotFrame.HoldsChanged change -> {
                interlock.holds.change(change);
                performer.obeyHolds();
                syncHolds();
            }
            case DepotFrame.Keep keep -> {
                interlock.holds.begin(keep.holds());
                performer.obeyHolds();
                if (!keep.holdsFollow()) {
                    commandLeases.answered(offeredNanos);
                }
                commandLeases.heardLeader();
                keep(BitSet.valueOf(keep.bits()));
                interlock.sessionBegan(keep.cut());
                syncHolds();
            }
            case DepotFrame.Load load -> loader.take(load);
            case DepotFrame.Evict(long attachment) -> {
                loader.evict(attachment);
                CompletableFuture<Boolean> blame = blamed.remove(attachment);
                if (blame != null) {
                    blame.complete(true);
                }
                Guest guest = guests.get(attachment);
                if (guest != null) {
                    drop(guest);
                }
            }
            case DepotFrame.HopWaits(long attachment, long turns, long ahead) -> {
                Guest guest = guests.get(attachment);
                if (guest != null) {
                    scheduler.hopWaits(guest, turns, ahead);
                }
            }
            case DepotFrame.Deliver mail -> deliver(mail);
            case DepotFrame.AskLoaded(long attachment) -> {
                if (uplink != null && guests.containsKey(attachment)) {
                    uplink.send(new HostFrame.Loaded(attachment));
                }
            }
            case DepotFrame.Room _ -> large.granted();
            case DepotFrame.Go go -> scheduler.go(go);
            case DepotFrame.Perform order -> {
                // Its agent is here, though no pulse may have said so yet.
                seated = Math.max(1, seated);
                performer.perform(order);
            }
            case DepotFrame.AskAttempts question -> performer.answer(question);
            case DepotFrame.Welcome _, DepotFrame.Farewell _, DepotFrame.Redistricted _, DepotFrame.Prefetch _ -> {}
        }
    }

    private void syncHolds() {
        interlock.holds.sync(digest -> {
            if (digest != 0) {
                send(new HostFrame.HoldsSynced(digest));
            }
        });
    }

    private void keep(BitSet kept) {
        for (int i = kept.nextClearBit(0); i < offered.size(); i = kept.nextClearBit(i + 1)) {
            drop(offered.get(i));
        }
        offered = List.of();
        inSession = true;
        // Ahead of any turn, which may end this process too.
        if (crashIsNews()) {
            context.box().lastCrash().forEach(this::send);
        }
        description.sessionBegan();
        inlets.sessionBegan(uplink);
        ready.complete(null);
    }

    /** Null if there is none, or none yet, in which case the frame is obeyed once there is. */
    private @Nullable Guest guestFor(long attachment, DepotFrame frame) {
        return loader.defers(attachment, frame) ? null : guests.get(attachment);
    }

    private void loaded(Guest guest, List<DepotFrame> deferred) {
        Invariant.check(guests.put(guest.attachment, guest) == null, "an attachment is loaded at most once");
        scheduler.wake(guest);
        deferred.forEach(this::obey);
    }

    private long finishedTurnBytes() {
        return window.heavyBytes(uplink == null ? 0 : uplink.backlogBytes());
    }

    private void tellOfCanary() {
        context.choice().review();
        Canary trying = context.choice().trying();
        if (trying != null) {
            send(new HostFrame.Trying(trying));
        }
    }

    /** At ever longer intervals, since an agent's depot may be out of reach for a while. */
    private void tellOfCrash() {
        if (crashIsNews() && Integer.bitCount(++beatsSinceCrashTold) == 1) {
            context.box().lastCrash().forEach(this::send);
        }
    }

    private boolean crashIsNews() {
        return inSession
                && beatsSinceCrashTold < BEATS_TO_TELL_OF_CRASH
                && !context.box().lastCrash().isEmpty();
    }

    private void codeReady() {
        guests.values().forEach(Job::releaseInstance);
        scheduler.codeReady();
    }

    private void drop(Guest guest) {
        guest.dropped = true;
        guest.inbox = null;
        guests.remove(guest.attachment);
        if (!guest.running) {
            loader.left(guest);
        }
        scheduler.dropped(guest);
    }

    /** Out of session a frame is lost, and the next offer or release makes up for it. */
    private void send(HostFrame frame) {
        if (inSession) {
            large.send(frame);
        }
    }

    private void transmit(HostFrame frame) {
        if (uplink != null) {
            turnsThisBeat++;
            uplink.sendSpaced(frame, gatherNanos > 0 && mayWait(frame) ? gatherNanos : 0);
            if (frame instanceof HostFrame.Turned turn) {
                window.sent(turn);
            }
        }
    }

    /** Only a timer's turn that neither commands nor hops. A turn that answers mail leaves at once, and takes those along. */
    private boolean mayWait(HostFrame frame) {
        if (!(frame instanceof HostFrame.Turned turn) || turn.input().kind() != Input.Kind.TIMER) {
            return false;
        }
        Guest guest = guests.get(turn.attachment());
        return guest != null && Math.max(guest.effectTurn, guest.hopTurn) < turn.turn();
    }

    /** Its process makes another host for the new era. This one's connectors must send nothing more. */
    @Override
    public boolean leaveEra() {
        commandLeases.sessionEnded();
        inlets.end();
        return false;
    }

    /** Stops its connectors' events, once its thread has ended. */
    public void ended() {
        inlets.end();
    }

    @Override
    public void arriving(Link link) {
        depotLinks.alive(link);
        fleet.arriving(link);
    }

    @Override
    public void closed(Link link) {
        depotLinks.closed(link);
        fleet.closed(link);
    }

    private void lost(Link link) {
        if (link.equals(uplink)) {
            uplink = null;
            inlets.sessionEnded();
            inSession = false;
            commandLeases.sessionEnded();
        }
    }

    @Override
    public void flush() {
        if (agents != Math.max(seated, guests.size()) || performing != performer.busy()) {
            agents = Math.max(seated, guests.size());
            performing = performer.busy();
        }
        context.room().countFinished();
        loader.proceed();
        readings.proceed();
        if (inSession && depotLinks.clock().settled()) {
            scheduler.dispatch();
            if (window.pingDue()) {
                send(window.ping());
            }
        }
    }

    @Override
    public long paceNanos() {
        return PACE_NANOS;
    }

    @Override
    public long timerSlackNanos() {
        return turnsLastBeat > MANY_TURNS_A_BEAT ? TIMER_SLACK_NANOS : 0;
    }

    private final class Front implements Scheduler.Desk {
        @Override
        public void send(HostFrame frame) {
            Host.this.send(frame);
        }

        @Override
        public boolean crashIsNews() {
            return Host.this.crashIsNews();
        }

        @Override
        public boolean fetchesCode() {
            return depotLinks.codePending();
        }

        @Override
        public boolean uplinkBusy() {
            return uplink == null || uplink.backlogBytes() - window.heavyWeight() > BACKLOG_BYTES;
        }

        @Override
        public void drop(Guest guest) {
            Host.this.drop(guest);
        }

        @Override
        public void free(Guest guest) {
            loader.left(guest);
        }

        @Override
        public void rested(Guest guest) {
            if (loader.outgrown(guest)) {
                send(new HostFrame.NoRoom(guest.attachment));
                drop(guest);
            }
        }
    }
}
