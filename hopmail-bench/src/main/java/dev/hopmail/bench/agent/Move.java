package dev.hopmail.bench.agent;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.Effect;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.bench.breaker.BreakerConnector;
import dev.hopmail.bench.workload.AgentGroup;
import dev.hopmail.bench.workload.Range;
import dev.hopmail.bench.workload.Timing;
import dev.hopmail.bench.workload.Traffic;
import dev.hopmail.core.codec.Codec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One turn of a bench agent. */
final class Move {
    private static final String DUE_TIMER = "d";
    private static final String GROW_TIMER = "g";
    private static final String RALLY_TIMER = "r";
    private static final StateKey<byte[]> RALLY = StateKey.bytes("r");
    private static final int WAKE_FANOUT = 32;

    // A late agent catches up over several turns, so that each stays small.
    private static final int SKIPS_PER_TURN = 1024;
    private static final int BYTES_PER_TURN = 4 << 20;
    private static final int PAGES_PER_TURN = 32;

    /** A host's clock that is further out than this has been set wrong by a {@code clock} event. */
    private static final long SKEW_MICROS = 5_000;

    private final Surroundings world;
    private final LoadSchedule script;
    private final Turn turn;
    private final int self;
    private final long skew;
    private final Scratch scratch = Scratch.ofThisThread();
    private final Note note = scratch.note;
    private final boolean newborn;
    private final byte[] stored;
    private final Control control = scratch.control;

    Move(Surroundings world, Turn turn, int self) {
        this.world = world;
        this.turn = turn;
        script = world.script();
        this.self = self;
        long ahead = script.hasWrongClocks() ? Noticeboard.micros(turn.now()) - world.zero() - world.now() : 0;
        skew = Math.abs(ahead) > SKEW_MICROS ? ahead : 0;
        Optional<byte[]> found = turn.get(Control.KEY);
        newborn = found.isEmpty();
        stored = newborn ? new byte[Control.BYTES] : found.get();
        control.read(stored);
        note.clear();
        if (newborn) {
            control.nextSend = script.firstSend(self);
            control.nextHop = script.firstHop(self);
            if (script.group(self).stay()) {
                turn.stay();
            }
            grow(0);
        }
    }

    void finish() {
        if (newborn) {
            turn.set(Control.KEY, control.encode(scratch));
        } else {
            control.save(turn, stored, scratch);
        }
        turn.note(note.toBytes(scratch));
    }

    private boolean typed() {
        return script.group(self).form() != AgentGroup.Form.RAW;
    }

    private void grow(int firstPage) {
        if (typed()) {
            Readings.write(turn, script.group(self).form(), new Pages.Smudge(0, Pages.initial(script, self)));
            note.ready();
            return;
        }
        int stateBytes = script.stateBytes(self);
        int end = Math.min(Pages.count(stateBytes), firstPage + PAGES_PER_TURN);
        for (int page = firstPage; page < end; page++) {
            Pages.create(turn, script, self, stateBytes, page);
        }
        if (end < Pages.count(stateBytes)) {
            turn.setTimer(
                    GROW_TIMER,
                    turn.now(),
                    ByteBuffer.allocate(Integer.BYTES).putInt(end).array());
        } else {
            note.ready();
        }
    }

    void apply(byte[] payload) {
        BenchLetter letter = BenchLetter.open(payload);
        AgentGroup group = script.group(self);
        long id = BenchLetter.id(letter.sender(), letter.seq());
        control.hash = KeyedRandom.fold(control.hash, id);
        control.applied++;
        int stateBytes = script.modelBytes(self);
        Pages.Smudge smudge = Pages.Smudge.of(
                scratch.filler.seeded(control.hash), stateBytes, scratch.bytes(Math.min(group.dirty(), stateBytes)));
        if (group.form() == AgentGroup.Form.RAW) {
            Pages.patch(turn, smudge);
        } else {
            Readings.write(turn, group.form(), smudge);
        }

        KeyedRandom dice = scratch.luck.seeded(letter.luck());
        block(group.work().at(dice.share()));
        boolean breaker = dice.share() < group.breaker().value();
        if (breaker) {
            turn.effect(Effect.shared(
                            BreakerConnector.NAME,
                            "breaker",
                            ByteBuffer.allocate(Long.BYTES).putLong(id).array())
                    .withoutDeadline());
        }
        time(letter);
        note.applied(letter, breaker, letter.intact(self, payload, scratch));
        if (letter.stream() < script.workload().traffic().size()) {
            answer(letter, dice);
        }
    }

    private static void block(long micros) {
        if (micros == 0) {
            return;
        }
        try {
            Thread.sleep(Duration.ofNanos(micros * 1_000));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted at work", e);
        }
    }

    private void answer(BenchLetter letter, KeyedRandom dice) {
        Traffic stream = script.workload().traffic().get(letter.stream());
        double draw = dice.share() - stream.reply().value();
        if (draw < stream.relay().value()) {
            long now = world.now();
            if (now < script.workload().duration()) {
                int receiver = draw < 0 ? letter.sender() : script.pick(letter.stream(), self, dice);
                send(new LoadSchedule.Send(letter.stream(), receiver, dice.next()), now);
            }
        }
    }

    /** Returns the message's size. */
    private int send(LoadSchedule.Send send, long due) {
        BenchLetter letter = new BenchLetter(send.stream(), self, ++control.sent, due, send.luck());
        byte[] payload = letter.seal(
                send.receiver(), scratch.bytes(BenchLetter.HEADER_BYTES + script.payloadBytes(letter)), scratch.filler);
        turn.send(script.name(send.receiver(), scratch.name), typed() ? Readings.Report.of(payload) : payload);
        time(letter);
        note.sent(letter, send.receiver());
        return payload.length;
    }

    private void time(BenchLetter letter) {
        if (letter.timed() && letter.due() >= 0) {
            note.timed(world.now());
        }
    }

    void obey(Cue cue) {
        switch (cue) {
            case Cue.Wake(boolean passOn) -> {
                long first = (long) self * WAKE_FANOUT + 1;
                long end =
                        passOn ? Math.min(first + WAKE_FANOUT, script.workload().agents()) : 0;
                for (long child = first; child < end; child++) {
                    turn.send(script.name((int) child), cue.payload());
                }
                catchUp();
            }
            case Cue.Rally rally -> {
                turn.set(RALLY, rally.payload().bytes());
                setTimer(RALLY_TIMER, rally.hopAt());
            }
        }
    }

    void ring(Timer timer) {
        switch (timer.name()) {
            case GROW_TIMER -> grow(ByteBuffer.wrap(timer.payload().bytes()).getInt());
            case RALLY_TIMER -> {
                Cue.Rally rally = rally(world.now());
                if (rally != null && control.hopping) {
                    setTimer(RALLY_TIMER, world.now() + 10_000);
                } else if (rally != null) {
                    hop(rally.hopAt(), destination(rally.hopAt()));
                }
            }
            default -> catchUp();
        }
    }

    void arrive(Arrival.Cause cause) {
        boolean hopped = control.hopping;
        if (hopped) {
            skipHops(world.now());
        }
        note.arrived(cause);
        control.hopping = false;
        if (cause == Arrival.Cause.DRAINED && !script.where(self).contains(here())) {
            // The product's drain knows nothing of the group's hosts.
            long now = world.now();
            hop(now, among(script.where(self), script.dice(KeyedRandom.Purpose.HOP_PLACE, self, now)));
        }
        if (script.hasWrongClocks()) {
            // The timer was set by the last host's clock.
            setDueTimer();
        }
        if (hopped) {
            noteIfDone();
        }
    }

    void hopFailed() {
        skipHops(world.now());
        note.hopFailed();
        control.hopping = false;
        noteIfDone();
    }

    /** Does what has fallen due, and sets the one timer for what comes next. */
    private void catchUp() {
        long now = world.now();
        int bytes = 0;
        int most = script.sendsPerTurn(self);
        for (int sends = 0; control.nextSend <= now && sends < most && bytes < BYTES_PER_TURN; sends++) {
            bytes += send(script.sendAt(self, control.nextSend), control.nextSend);
            control.nextSend = script.sendAfter(self, control.nextSend);
        }
        if (control.nextHop <= now && !control.hopping) {
            hop(control.nextHop, destination(control.nextHop));
            control.nextHop = script.hopAfter(self, control.nextHop);
        }
        if (control.hopping) {
            skipHops(now);
        }
        setDueTimer();
        noteIfDone();
    }

    private void setDueTimer() {
        long next = Math.min(control.nextSend, control.nextHop);
        if (next != Timing.ENDLESS) {
            setTimer(DUE_TIMER, next);
        }
    }

    private void noteIfDone() {
        if (control.nextSend == Timing.ENDLESS && control.nextHop == Timing.ENDLESS && !control.hopping) {
            note.done();
        }
    }

    private void setTimer(String name, long due) {
        turn.setTimer(name, Instant.ofEpochSecond(0, (world.zero() + due + skew) * 1_000));
    }

    private void skipHops(long now) {
        for (int skips = 0; control.nextHop <= now && skips < SKIPS_PER_TURN; skips++) {
            note.hopSkipped(control.nextHop);
            control.nextHop = script.hopAfter(self, control.nextHop);
        }
    }

    private void hop(long due, int host) {
        if (host >= 0) {
            turn.hop(Naming.host(host));
            note.hopAsked(due, host);
            control.hopping = true;
        }
    }

    private int here() {
        return Naming.number(turn.host());
    }

    private Cue.@Nullable Rally rally(long time) {
        Cue stated = turn.get(RALLY).map(Codec.of(Cue.class)::decode).orElse(null);
        return stated instanceof Cue.Rally rally && time < rally.until() ? rally : null;
    }

    /** The host for the hop due at that time, or -1 if there is no choice. */
    private int destination(long due) {
        KeyedRandom dice = script.dice(KeyedRandom.Purpose.HOP_PLACE, self, due);
        Cue.Rally rally = rally(due);
        if (rally != null && !rally.hosts().stream().allMatch(world::draining)) {
            return among(rally.hosts().size(), rally.hosts()::get, dice);
        }
        boolean local = dice.share() < script.group(self).local().value();
        int near = local ? among(script.where(self).overlap(script.regionAround(here())), dice) : -1;
        return near >= 0 ? near : among(script.where(self), dice);
    }

    private int among(Range hosts, KeyedRandom dice) {
        return among(hosts.size(), i -> hosts.start() + i, dice);
    }

    private int among(int count, IntFunction<Integer> hosts, KeyedRandom dice) {
        int here = here();
        IntPredicate open = host -> host != here && !world.draining(host);
        for (int tries = 0; tries < 8 && count > 0; tries++) {
            int host = hosts.apply(dice.below(count));
            if (open.test(host)) {
                return host;
            }
        }
        int[] left = IntStream.range(0, count).map(hosts::apply).filter(open).toArray();
        return left.length == 0 ? -1 : left[dice.below(left.length)];
    }
}
