package dev.hopmail.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.Peers;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which frames leave together, and on which link. */
class PacketSharingTest {
    private static final long MILLI = 1_000_000;
    private static final Frame SMALL = new DepotFrame.Evict(1);

    private final Clock clock = new Clock();
    private final Line line = new Line("b");

    @Test
    void framesLeaveTogetherAtTheEarliestOfTheirDeadlines() {
        line.send(SMALL, 25 * MILLI);
        clock.runTo(1);
        line.send(SMALL, 4 * MILLI);
        clock.runTo(3);
        line.send(SMALL, 4 * MILLI);
        clock.runTo(22);
        line.send(SMALL, 4 * MILLI);
        clock.runTo(100);

        assertThat(line.packetMillis).containsExactly(5L, 26L);
    }

    @Test
    void anUrgentOrLargeFrameTakesTheWaitingOnesAlongAndLeavesNoDeadlineBehind() {
        line.send(SMALL, 8 * MILLI);
        clock.runTo(1);
        line.send(SMALL);
        clock.runTo(2);
        line.send(SMALL, 8 * MILLI);
        clock.runTo(20);
        line.send(new GroupFrame.Briefing(new byte[5_000]), 8 * MILLI);
        clock.runTo(100);

        assertThat(line.packetMillis).containsExactly(1L, 10L, 20L);
    }

    @ParameterizedTest
    @CsvSource({"c, 100, true", "c, 20, false", "a, 100, false"})
    void ofTwoThatDialledAtOnceOneChangesLinksInALull(String self, int lullMillis, boolean changes) {
        Peers peers = new Peers(clock, self, _ -> "address");
        Peers.Peer other = peers.peer("b", Exchange.GROUP);
        Line accepted = new Line("b");
        peers.send(other, SMALL);
        clock.runTo(lullMillis);
        peers.tick(_ -> {});
        peers.heard(accepted);

        // A late answer on the first link changes nothing.
        peers.heard(line);
        peers.send(other, SMALL);
        clock.runTo(200);

        assertThat(accepted.packetMillis).hasSize(changes ? 1 : 0);
        assertThat(line.packetMillis).hasSize(changes ? 1 : 2);
    }

    private final class Line extends StreamLink {
        final List<Long> packetMillis = new ArrayList<>();
        private final String server;

        Line(String server) {
            super(clock);
            this.server = server;
        }

        @Override
        protected void writeSoon() {
            packetMillis.add(clock.nanos / MILLI);
            while (queue.bytes() > 0) {
                queue.take((_, _, _, _) -> {});
            }
        }

        @Override
        public Identity peer() {
            return new Identity(Identity.Role.SERVER, server);
        }

        @Override
        public int peerGroup() {
            return Exchange.GROUP;
        }

        @Override
        public boolean ended() {
            return false;
        }

        @Override
        protected long unwrittenBytes() {
            return 0;
        }

        @Override
        protected void refuse(String cause) {
            throw new AssertionError(cause);
        }

        @Override
        public void close() {}
    }

    private final class Clock implements LinkOwner {
        private record Timer(long due, Runnable task) {}

        private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::due));
        private long nanos;

        void runTo(long millis) {
            while (!timers.isEmpty() && timers.element().due() <= millis * MILLI) {
                nanos = timers.element().due();
                timers.remove().task().run();
            }
            nanos = millis * MILLI;
        }

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public long micros() {
            return nanos / 1_000;
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(1);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            timers.add(new Timer(nanos + delayNanos, task));
        }

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public Link connect(String server, String address, int group) {
            return line;
        }

        @Override
        public Node node() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void warn(String problem) {
            throw new AssertionError(problem);
        }
    }
}
