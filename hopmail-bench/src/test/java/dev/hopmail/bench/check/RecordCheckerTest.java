package dev.hopmail.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.hopmail.bench.agent.BenchLetter;
import dev.hopmail.bench.agent.Control;
import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.check.ToyPlatform.Committed;
import dev.hopmail.bench.check.ToyPlatform.Mail;
import dev.hopmail.bench.workload.Timing;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants each kind of broken promise under real bench agents, and sees the checker name it and nothing else. */
class RecordCheckerTest {
    private static final Workload WORKLOAD = WorkloadFile.parse("w.toml", """
            warmup = "1s"
            duration = "4s"
            [[agents]]
            count = 40
            state = { 0B = 1, 100B = 5, 200KiB = 2, 3MiB = 1 }
            dirty = "9KiB"
            hop = "500ms"
            breaker = 0.1
            [[traffic]]
            pick = "crew:4"
            rate = 1000
            reply = 0.3
            relay = 0.1
            """);
    private static final int BUCKETS = 3;

    @TempDir
    Path folder;

    private static ToyPlatform honest() {
        return new ToyPlatform(WORKLOAD, List::of);
    }

    private static ToyPlatform withOneMessage(Function<Mail, List<Mail>> tampering) {
        AtomicInteger count = new AtomicInteger();
        return new ToyPlatform(
                WORKLOAD, mail -> count.incrementAndGet() == 2_000 ? tampering.apply(mail) : List.of(mail));
    }

    private CheckResults check(ToyPlatform run, boolean quiet, Inquiry.Window... windows) throws IOException {
        try (Spool spool = new Spool(folder.resolve("record"))) {
            Rows rows = new Rows(BUCKETS, spool);
            TurnRecorder recorder = new TurnRecorder(WORKLOAD, rows, 0);
            // Traces of different servers come in no order.
            for (Committed turn : new KeyedRandom(1).shuffled(run.trace)) {
                recorder.turn(
                        turn.time(),
                        run.script().name(turn.agent()),
                        turn.incarnation(),
                        turn.turn(),
                        Naming.host(turn.host()),
                        turn.note());
            }
            run.operations.forEach(it -> rows.operated(it.agent(), it.message(), it.incarnation(), it.time()));
            rows.flush();
            return RecordChecker.check(
                    run.script(),
                    new Inquiry(
                            quiet,
                            run.script().workload().duration()
                                    + run.script().workload().settle(),
                            Timing.ENDLESS,
                            List.of(windows),
                            List.of(),
                            List.of(),
                            List.of(7, 8),
                            IntStream.range(0, run.script().workload().hosts())
                                    .mapToObj(host -> host == 0 ? 0 : 1)
                                    .toList()),
                    spool,
                    BUCKETS,
                    _ -> true,
                    agent -> FinalState.of(run.residents.get(agent).state()));
        }
    }

    private List<BenchViolation> violations(ToyPlatform run) throws IOException {
        return violations(check(run, true));
    }

    private static List<BenchViolation> violations(CheckResults tally) {
        return Arrays.stream(BenchViolation.values())
                .filter(violation -> tally.count(violation) > 0)
                .toList();
    }

    @Test
    void onlyTheAgentsOfAGroupThatStaysAskToStay() {
        Workload workload = WorkloadFile.parse("w.toml", """
                duration = "1s"
                [[agents]]
                count = 2
                [[agents]]
                name = "assets"
                count = 2
                stay = true
                """);
        assertThat(new ToyPlatform(workload, List::of).residents)
                .extracting(agent -> agent.staying)
                .containsExactly(false, false, true, true);
    }

    @Test
    void timedMessagesSpendTheirTimeWhereThePlatformDoes() throws IOException {
        CheckResults tally =
                check(honest(), true, new Inquiry.Window(0, 4_000_000, Inquiry.ANY, Inquiry.ANY, new byte[0], true));
        double[] micros = StageTimes.means(tally, 0, 0, 100);
        assertThat(micros[Stage.DELIVERY.ordinal()] + micros[Stage.RECEIVER_HOPS.ordinal()])
                .isCloseTo(ToyPlatform.DELIVERY_MICROS, within(1e-6));
        assertThat(micros[Stage.SENDER_COMMITS.ordinal()]).isZero();
        assertThat(micros[Stage.RECEIVER_COMMITS.ordinal()]).isZero();
    }

    @Test
    void anHonestRunPassesAndIsMeasured() throws IOException {
        BitSet oneCrew = new BitSet();
        oneCrew.set(0, 4);
        CheckResults tally = check(
                honest(),
                true,
                new Inquiry.Window(1_000_000, 3_000_000, Inquiry.ANY, Inquiry.ANY, new byte[0], true),
                new Inquiry.Window(0, 4_000_000, 0, Inquiry.ANY, oneCrew.toByteArray(), false));
        assertThat(violations(tally)).isEmpty();
        Histogram all = tally.histogram(Figure.STREAM_LATENCY, 0);
        assertThat(all.getTotalCount()).isCloseTo(4_000, withinPercentage(8));
        assertThat(all.getMinValue()).isEqualTo(all.getMaxValue()).isEqualTo(ToyPlatform.DELIVERY_MICROS);
        assertThat(tally.histogram(Figure.WINDOW_LATENCY, 0).getTotalCount())
                .isCloseTo(all.getTotalCount() / 2, withinPercentage(8));
        assertThat(tally.histogram(Figure.WINDOW_LATENCY, 1).getTotalCount())
                .isCloseTo(all.getTotalCount() * 9 / 10, withinPercentage(3));
        long onFirstHost = tally.histogram(Figure.DISTRICT_LATENCY, 0).getTotalCount();
        assertThat(onFirstHost).isPositive();
        assertThat(tally.histogram(Figure.DISTRICT_LATENCY, 1).getTotalCount())
                .isPositive()
                .isEqualTo(tally.histogram(Figure.WINDOW_LATENCY, 0).getTotalCount() - onFirstHost);
        assertThat(tally.sum(Figure.WINDOW_HOPS_DONE, 0))
                .isEqualTo(tally.sum(Figure.WINDOW_HOPS_DUE, 0))
                .isCloseTo(160, withinPercentage(8));
        assertThat(tally.sum(Figure.OPERATIONS, 0)).isCloseTo(500, withinPercentage(15));
    }

    @Test
    void aLossIsCaughtAndIsInfinitelyLate() throws IOException {
        CheckResults tally = check(withOneMessage(_ -> List.of()), true);
        assertThat(violations(tally)).containsExactly(BenchViolation.LOST);
        assertThat(Histograms.percentile(tally.histogram(Figure.STREAM_LATENCY, 0), 100))
                .isInfinite();
    }

    @Test
    void aMissingMessageIsOutstandingIfTheSystemNeverWentQuiet() throws IOException {
        assertThat(violations(check(withOneMessage(_ -> List.of()), false)))
                .contains(BenchViolation.OUTSTANDING)
                .doesNotContain(BenchViolation.LOST);
    }

    @Test
    void aDoubleIsCaught() throws IOException {
        assertThat(violations(withOneMessage(mail -> List.of(mail, mail))))
                .contains(BenchViolation.DOUBLED)
                .doesNotContain(BenchViolation.LOST);
    }

    @Test
    void aReorderingIsCaught() throws IOException {
        List<Mail> held = new ArrayList<>();
        ToyPlatform run = new ToyPlatform(WORKLOAD, mail -> {
            if (mail.sender() != 0 || mail.receiver() != 1 || held.size() == 2) {
                return List.of(mail);
            }
            held.add(mail);
            return held.size() == 2 ? held.reversed() : List.of();
        });
        assertThat(violations(run)).containsExactly(BenchViolation.REORDERED);
    }

    @Test
    void aMessageInTheWrongAgentIsCaught() throws IOException {
        assertThat(violations(withOneMessage(
                        mail -> List.of(new Mail(mail.sender(), (mail.receiver() + 4) % 40, mail.payload())))))
                .containsExactly(BenchViolation.LOST, BenchViolation.STRAY);
    }

    @Test
    void aDamagedPayloadIsCaught() throws IOException {
        assertThat(violations(withOneMessage(mail -> {
                    mail.payload().bytes()[100] ^= 1;
                    return List.of(mail);
                })))
                .containsExactly(BenchViolation.DAMAGED);
    }

    @Test
    void stateThatLacksWhatItsTurnsCommittedIsCaught() throws IOException {
        ToyPlatform run = honest();
        run.residents.getFirst().values.get(Control.KEY.name())[0] ^= 1;
        assertThat(violations(run)).containsExactly(BenchViolation.STATE_DIFFERS);
    }

    @Test
    void oneWrongStateByteIsCaught() throws IOException {
        ToyPlatform run = honest();
        run.residents.stream()
                .map(agent -> agent.values.get("40"))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow()[7] ^= 1;
        assertThat(violations(run)).containsExactly(BenchViolation.WRONG_BYTES);
    }

    @Test
    void aTurnThatTwoLeadersAppliedCountsOnceAtItsEarliestStamp() throws IOException {
        ToyPlatform run = honest();
        for (Committed it : List.copyOf(run.trace)) {
            run.trace.add(
                    new Committed(it.time() + 300_000, it.agent(), it.incarnation(), it.turn(), it.host(), it.note()));
        }
        CheckResults tally = check(run, true);
        assertThat(violations(tally)).isEmpty();
        assertThat(tally.histogram(Figure.STREAM_LATENCY, 0).getMaxValue()).isEqualTo(ToyPlatform.DELIVERY_MICROS);
    }

    @Test
    void aTurnFromAFencedIncarnationIsCaught() throws IOException {
        ToyPlatform run = honest();
        Committed it = run.trace.remove(run.trace.size() / 2);
        run.trace.add(new Committed(it.time(), it.agent(), it.incarnation() - 2, it.turn(), it.host(), it.note()));
        assertThat(violations(run)).containsExactly(BenchViolation.FENCED);
    }

    @Test
    void twoCopiesThatBothCommitAreCaught() throws IOException {
        ToyPlatform run = honest();
        Committed it = run.trace.get(run.trace.size() / 2);
        run.trace.add(new Committed(it.time(), it.agent(), it.incarnation(), it.turn(), it.host() + 1, it.note()));
        assertThat(violations(run)).contains(BenchViolation.FORKED);
    }

    @Test
    void missingRepeatedAndUncausedOperationsAreCaught() throws IOException {
        ToyPlatform run = honest();
        ToyPlatform.Operation last = run.operations.getLast();
        run.operations.removeFirst();
        run.operations.add(last);
        run.operations.add(
                new ToyPlatform.Operation(last.agent(), BenchLetter.id(0, 1_000_000), last.incarnation(), last.time()));
        assertThat(violations(run))
                .containsExactly(
                        BenchViolation.NOT_OPERATED,
                        BenchViolation.OPERATED_TWICE,
                        BenchViolation.OPERATED_WITHOUT_TURN);
    }
}
