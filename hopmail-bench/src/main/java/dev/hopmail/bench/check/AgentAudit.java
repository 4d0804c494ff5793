package dev.hopmail.bench.check;

import dev.hopmail.api.Arrival;
import dev.hopmail.bench.agent.BenchLetter;
import dev.hopmail.bench.agent.Control;
import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.bench.agent.LoadSchedule;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.agent.Note;
import dev.hopmail.bench.agent.Pages;
import dev.hopmail.bench.workload.Timing;
import dev.hopmail.client.Location;
import dev.hopmail.core.codec.In;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Replays one agent's committed turns, and compares them with what was sent to it, the breaker's record and its state. */
final class AgentAudit implements Note.Reader {
    private final LoadSchedule script;
    private final Inquiry inquiry;
    private final CheckResults tally;
    private final Stopwatch stopwatch;
    private final Travels travels;
    private final int agent;
    private final Dossier dossier;
    private final @Nullable FinalState state;

    /** The ids of the messages sent to this agent, sorted. */
    private final Longs sent = new Longs();

    /** For each of {@link #sent}, its place among the messages applied, from 1; or 0. */
    private final int[] places;

    /** The due time of each message whose turn operates the breaker. */
    private final Map<Long, Long> breakerTurns = new HashMap<>();

    private final byte[] bytes;
    private final int dirty;
    private int applied;
    private long hash;

    private long turn;
    private long incarnation;
    private int host = -1;
    private long time;
    private boolean nextIsTimed;

    // Those of the last turn before the state was read.
    private long settledIncarnation;
    private int settledHost;

    AgentAudit(
            LoadSchedule script,
            Inquiry inquiry,
            CheckResults tally,
            int agent,
            Dossier dossier,
            @Nullable FinalState state) {
        this.script = script;
        this.inquiry = inquiry;
        this.tally = tally;
        this.agent = agent;
        this.dossier = dossier;
        this.state = state;
        stopwatch = new Stopwatch(script.workload(), inquiry, tally);
        travels = new Travels(script.workload(), agent, inquiry, tally);
        bytes = Pages.initial(script, agent);
        dirty = script.group(agent).dirty();
        for (int i = 0; i < dossier.sent.size(); i++) {
            In row = dossier.open(dossier.sent.get(i));
            sent.add(BenchLetter.id(row.readInt(), row.readInt()));
        }
        sent.sortDistinct();
        places = new int[sent.size()];
    }

    void run() {
        replayTurns();
        checkOrder();
        checkMissing();
        checkBreaker();
        if (state != null) {
            checkState(state);
            checkUnsent(state.control());
        }
        if (travels.underWay()) {
            report(BenchViolation.OUTSTANDING, () -> "a hop never ended");
        }
        travels.finish();
        tally.add(Figure.APPLIED, 0, applied);
    }

    private void report(BenchViolation violation, Supplier<String> what) {
        tally.violation(violation, () -> script.name(agent) + ": " + what.get());
    }

    private String message(long id) {
        int sender = (int) (id >>> 32);
        return "message " + (int) id + " from "
                + (sender < script.workload().agents() ? script.name(sender) : "outside");
    }

    private void replayTurns() {
        Longs turns = dossier.turns;
        turns.sortDistinct();
        for (int next = 0; next < turns.size(); ) {
            long first = turns.get(next++);
            In row = dossier.open(first);
            advance(row.readLong(), row.readLong(), row.readInt());
            time = row.readLong();
            // A new leader applies again what the old one may not have. The commit was at the earliest stamp.
            for (; next < turns.size() && turns.get(next) >>> 32 == turn; next++) {
                time = Math.min(time, timeOfRepeat(first, turns.get(next)));
            }
            Note.read(row, this);
            if (time < inquiry.readAt()) {
                settledIncarnation = incarnation;
                settledHost = host;
            }
        }
    }

    private void advance(long newTurn, long newIncarnation, int newHost) {
        if (newTurn != turn + 1) {
            report(BenchViolation.FORKED, () -> "turn " + newTurn + " follows turn " + turn);
        }
        if (newIncarnation < incarnation || (newIncarnation == incarnation && newHost != host && host >= 0)) {
            report(
                    BenchViolation.FENCED,
                    () -> "turn " + newTurn + " ran as incarnation " + newIncarnation + " on " + Naming.host(newHost)
                            + ", after incarnation " + incarnation + " on " + Naming.host(host));
        }
        turn = newTurn;
        incarnation = newIncarnation;
        host = newHost;
    }

    private long timeOfRepeat(long first, long repeat) {
        In one = dossier.open(first);
        In other = dossier.open(repeat);
        boolean same = true;
        for (int field = 0; field < 3; field++) {
            same &= one.readLong() == other.readLong();
        }
        one.readLong();
        long repeatTime = other.readLong();
        while (same && one.hasMore() && other.hasMore()) {
            same = one.readByte() == other.readByte();
        }
        if (!same || one.hasMore() || other.hasMore()) {
            report(BenchViolation.FORKED, () -> "turn " + turn + " was committed in two versions");
        }
        return repeatTime;
    }

    @Override
    public void applied(int stream, int sender, int seq, long due, boolean breaker, boolean intact) {
        long id = BenchLetter.id(sender, seq);
        boolean timed = nextIsTimed;
        nextIsTimed = false;
        applied++;
        // A system that never went quiet may have run more turns since its state was read.
        if (state != null && applied <= state.control().applied) {
            hash = KeyedRandom.fold(hash, id);
            Pages.Smudge smudge = Pages.Smudge.of(hash, bytes.length, dirty);
            System.arraycopy(smudge.bytes(), 0, bytes, smudge.offset(), smudge.bytes().length);
        }
        if (breaker) {
            breakerTurns.put(id, due);
        }
        int index = sent.indexOf(id);
        if (index < 0) {

            report(BenchViolation.STRAY, () -> message(id) + " is in no record of sends to it");
        } else if (places[index] != 0) {
            report(BenchViolation.DOUBLED, () -> message(id) + " was applied again in turn " + turn);
        } else {
            places[index] = applied;
            stopwatch.message(stream, sender, agent, host, due, time);
            if (timed) {
                stopwatch.stages(stream, sender, agent, due, dossier.sendStamps.get(id), dossier.applyStamps.get(id));
            }
            if (!intact) {
                report(BenchViolation.DAMAGED, () -> message(id));
            }
            if (time > inquiry.settledBy()) {
                report(BenchViolation.OUTSTANDING, () -> message(id) + " was applied only after settle");
            }
        }
    }

    @Override
    public void timed(long ran) {
        nextIsTimed = true;
    }

    @Override
    public void sent(int stream, int receiver, int seq, long due) {
        nextIsTimed = false;
    }

    @Override
    public void arrived(Arrival.Cause cause) {
        travels.arrived(host, time);
    }

    @Override
    public void hopAsked(long due, int to) {
        travels.asked(due, host, to, time);
    }

    @Override
    public void hopSkipped(long due) {
        travels.skipped(due);
    }

    @Override
    public void hopFailed() {
        travels.failed(time);
    }

    private void checkOrder() {
        for (int i = 1; i < places.length; i++) {
            long id = sent.get(i);
            long before = sent.get(i - 1);
            if (id >>> 32 != before >>> 32 || places[i] == 0) {
                continue;
            }
            if (places[i] < places[i - 1]) {
                report(BenchViolation.REORDERED, () -> message(id) + " was applied before " + message(before));
            } else if (places[i - 1] == 0 && !inquiry.quiet()) {
                report(BenchViolation.REORDERED, () -> message(id) + " was applied without " + message(before));
            }
        }
    }

    private void checkMissing() {
        if (Arrays.stream(places).allMatch(place -> place != 0)) {
            return;
        }
        for (int i = 0; i < dossier.sent.size(); i++) {
            In row = dossier.open(dossier.sent.get(i));
            int sender = row.readInt();
            long id = BenchLetter.id(sender, row.readInt());
            int index = sent.indexOf(id);
            if (places[index] == 0) {
                places[index] = -1;
                report(
                        inquiry.quiet() ? BenchViolation.LOST : BenchViolation.OUTSTANDING,
                        () -> message(id) + " was never applied");
                stopwatch.message(row.readInt(), sender, agent, host, row.readLong(), Timing.ENDLESS);
            }
        }
    }

    private void checkBreaker() {
        Set<Long> operated = new HashSet<>();
        long newest = 0;
        for (int i = 0; i < dossier.operated.size(); i++) {
            In row = dossier.open(dossier.operated.get(i));
            long id = BenchLetter.id(row.readInt(), row.readInt());
            long actedAs = row.readLong();
            if (actedAs < newest) {
                report(BenchViolation.FENCED, () -> "the breaker obeyed incarnation " + actedAs + " after a later one");
            }
            newest = Math.max(newest, actedAs);
            Long due = breakerTurns.get(id);
            if (due == null) {
                report(BenchViolation.OPERATED_WITHOUT_TURN, () -> message(id));
            } else if (!operated.add(id)) {
                report(BenchViolation.OPERATED_TWICE, () -> message(id));
            } else if (due >= 0) {
                tally.time(Figure.BREAKER_LATENCY, 0, row.readLong() - due);
            }
        }
        tally.add(Figure.OPERATIONS, 0, dossier.operated.size());
        for (long id : breakerTurns.keySet()) {
            if (!operated.contains(id)) {
                report(
                        inquiry.quiet() ? BenchViolation.NOT_OPERATED : BenchViolation.OUTSTANDING,
                        () -> "no operation for " + message(id));
            }
        }
    }

    private void checkState(FinalState found) {
        Control control = found.control();
        if (control.hash != hash || control.applied > applied || (inquiry.quiet() && control.applied < applied)) {
            report(
                    BenchViolation.STATE_DIFFERS,
                    () -> "its state holds " + control.applied + " messages with hash " + Long.toHexString(control.hash)
                            + ", but its turns give " + applied + " with " + Long.toHexString(hash));
        }
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        if (crc.getValue() != found.checksum()) {
            report(BenchViolation.WRONG_BYTES, () -> "its pages are not what its turns wrote");
        }
        Location where = found.location();
        if (inquiry.quiet()
                && (where.host().isEmpty()
                        || where.incarnation() < settledIncarnation
                        || (where.incarnation() == settledIncarnation
                                && !where.host().equals(Naming.host(settledHost))))) {
            report(
                    BenchViolation.NOT_ONE_COPY,
                    () -> "it is at " + where + ", but last ran as incarnation " + settledIncarnation + " on "
                            + Naming.host(settledHost));
        }
    }

    /** Messages that fell due and that the agent never got round to are infinitely late too. */
    private void checkUnsent(Control control) {
        for (long due = control.nextSend; due != Timing.ENDLESS; due = script.sendAfter(agent, due)) {
            LoadSchedule.Send send = script.sendAt(agent, due);
            report(BenchViolation.OUTSTANDING, () -> "a message that fell due was never sent");
            stopwatch.message(send.stream(), agent, send.receiver(), host, due, Timing.ENDLESS);
        }
    }
}
