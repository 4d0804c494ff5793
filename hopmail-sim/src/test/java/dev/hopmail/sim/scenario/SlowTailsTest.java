package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.parcel.SegmentFrame;
import dev.hopmail.sim.cluster.SimServer;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pieces of a tail take long to come. */
class SlowTailsTest {
    private final Rig rig = Rig.forBacklogs();
    private Runnable unblock = () -> {};

    @BeforeEach
    void createAgent() {
        rig.create("a", "host-1");
    }

    private void moveWithBacklog(int letters, int bytes) {
        unblock = rig.block("a");
        String letter = "x".repeat(bytes);
        rig.on(letter, (turn, _) -> Rig.forgetLastLine(turn));
        for (int i = 0; i < letters; i++) {
            rig.send("a", letter);
        }
        rig.move("a", "host-3");
    }

    private void slowLines(long rate) {
        rig.network.bandwidth(
                rig.cluster.servers().stream().map(SimServer::machine).toList(), rate);
    }

    private AtomicLong countLettersInPieces() {
        AtomicLong sent = new AtomicLong();
        rig.network.tap((_, _, frame, _) -> {
            sent.addAndGet(
                    frame instanceof SegmentFrame.Piece piece ? piece.letters().size() : 0);
            return true;
        });
        return sent;
    }

    @ParameterizedTest
    @CsvSource({"4000000, 20000000", "1000000, 2000000"})
    void aPieceThatIsOnlySlowIsNotSentAgain(int bytes, long bitsPerSecond) {
        moveWithBacklog(4, bytes);
        AtomicLong sent = countLettersInPieces();
        slowLines(bitsPerSecond);
        unblock.run();

        rig.runSeconds(90);

        assertThat(rig.handled("a")).isEqualTo(4);
        assertThat(sent.get()).as("the first travelled in the parcel").isEqualTo(3);
    }

    @Test
    void aLargeLetterAmongSmallOnesIsPaidForBeforeItIsSent() {
        unblock = rig.block("a");
        String large = "x".repeat(1_000_000);
        rig.on(large, (turn, _) -> Rig.forgetLastLine(turn));
        for (int i = 0; i < 1_000; i++) {
            rig.send("a", i == 500 ? large : "small");
        }
        AtomicLong paid = new AtomicLong();
        AtomicLong unpaid = new AtomicLong();
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof SegmentFrame.Ask ask) {
                paid.set(ask.paidBytes());
            } else if (frame instanceof SegmentFrame.Piece piece) {
                unpaid.addAndGet(Math.max(0, piece.cost() - paid.get()));
            }
            return true;
        });
        rig.move("a", "host-3");
        unblock.run();

        rig.runSeconds(20);

        assertThat(rig.handled("a")).isEqualTo(1_000);
        assertThat(paid.get()).isPositive();
        assertThat(unpaid.get()).isZero();
    }

    /** Its hops are asked for by arrivals, or by notices, which pass a tail. */
    @ParameterizedTest
    @CsvSource({"arrival, 4000000", "hop failed, 20000000"})
    void anAgentThatNeverRestsStillGetsItsLetters(String event, long bitsPerSecond) {
        Runnable mend = rig.drop(frame -> frame instanceof SegmentFrame.Ask);
        moveWithBacklog(5, 1_000_000);
        unblock.run();
        rig.runSeconds(0.5);
        rig.on("hop failed", (turn, _) -> Rig.forgetLastLine(turn));
        rig.on("arrival", (turn, _) -> turn.hop("nowhere"));
        rig.on(event, (turn, host) -> turn.hop(host.machine().name().equals("host-3") ? "host-5" : "host-3"));
        AtomicLong sent = countLettersInPieces();
        slowLines(bitsPerSecond);
        mend.run();
        var _ = rig.client.move("a", "host-5");

        rig.runSeconds(90);

        assertThat(sent.get()).as("each of four is sent twice at most").isBetween(4L, 8L);
        assertThat(rig.inspect("a").mailbox()).as("a notice may wait").isLessThanOrEqualTo(1);
        assertThat(rig.count(Counter.HOPS_BETWEEN_DEPOTS)).isGreaterThan(20);
    }
}
