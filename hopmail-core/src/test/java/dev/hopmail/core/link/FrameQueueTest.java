package dev.hopmail.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Frame.Priority;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class FrameQueueTest {
    private static final int FRAGMENT = 100;

    private final FrameQueue queue = new FrameQueue(FRAGMENT);
    private final FrameReader reader = new FrameReader();

    /** Each frame of these tests carries a number. */
    private static Frame keyed(long key, int number, int bytes) {
        byte[] body = new byte[bytes];
        body[0] = (byte) number;
        return new DepotFrame.Load(key, 0, Slice.of(body));
    }

    private static Frame barrier(int number, int bytes) {
        byte[] bits = new byte[bytes];
        bits[0] = (byte) number;
        return new DepotFrame.Keep(bits, 0, null, false);
    }

    private static Frame control(int number) {
        return new LogFrame.LaterTerm(number);
    }

    private static int number(Frame frame) {
        return switch (frame) {
            case DepotFrame.Load load -> load.piece().toBytes()[0];
            case DepotFrame.Keep keep -> keep.bits()[0];
            default -> (int) ((LogFrame) frame).term();
        };
    }

    private static List<Integer> read(FrameReader from) {
        List<Integer> numbers = new ArrayList<>();
        for (Frame frame = from.next(10_000); frame != null; frame = from.next(10_000)) {
            numbers.add(number(frame));
        }
        return numbers;
    }

    private List<Integer> take(int times) {
        for (int i = 0; i < times; i++) {
            queue.take((_, bytes, at, length) -> reader.append(Arrays.copyOfRange(bytes, at, at + length)));
        }
        return read(reader);
    }

    @Test
    void aHugeFrameLeavesNoHugeBuffersBehind() {
        FrameQueue wide = new FrameQueue(Frame.FRAGMENT_BYTES);
        List<Integer> buffers = new ArrayList<>();
        for (int bytes : new int[] {10 << 20, 10, 100_000}) {
            wide.add(keyed(7, 1, bytes));
            while (wide.bytes() > 0) {
                wide.take((_, array, at, length) -> {
                    buffers.add(bytes > 1 << 20 ? 0 : array.length);
                    reader.append(array, at, length);
                });
            }
            DepotFrame.Load load = (DepotFrame.Load) reader.next(Frame.MAX_BYTES);
            assertThat(load.piece().length()).isEqualTo(bytes);
            buffers.add(bytes == 100_000 ? load.piece().array().length : 0);
        }

        assertThat(buffers).allMatch(length -> length < 1 << 20);
    }

    @Test
    void controlAndSmallFramesPassALargeOneButItsOwnKeyFollowsIt() {
        queue.add(keyed(7, 1, 5_000));
        assertThat(take(1)).isEmpty();
        queue.add(keyed(7, 2, 10));
        queue.add(keyed(8, 3, 10));
        queue.add(control(4));
        assertThat(take(2)).containsExactly(4, 3);
        assertThat(take(100)).containsExactly(1, 2);
        assertThat(queue.bytes()).isZero();
    }

    @Test
    void aFrameWaitsForItsOwnKeysBulkAndNotForLaterBulk() {
        queue.add(keyed(7, 1, 500));
        queue.add(keyed(8, 2, 5_000));
        queue.add(keyed(7, 3, 10));
        assertThat(take(7)).containsExactly(1, 3);
    }

    @Test
    void aFloodOfSmallFramesLeavesBulkItsShare() {
        queue.add(keyed(7, 1, 1_000));
        IntStream.range(0, 1_000).forEach(_ -> queue.add(keyed(8, 2, 10)));
        assertThat(take(35)).contains(1, 2);
    }

    @Test
    void aFrameOverTheLimitIsRefusedByItsFirstFragment() {
        queue.add(keyed(7, 1, 20_000));
        assertThatThrownBy(() -> take(1)).isInstanceOf(MalformedException.class).hasMessageContaining("over the limit");
    }

    /** As on a trunk, where any lane may pass bulk that has not been confirmed. */
    @Test
    void everyFrameArrivesOnceAndPassesOnlyWhatItMay() {
        for (int seed = 0; seed < 2_000; seed++) {
            Random random = new Random(seed);
            FrameQueue sender = new FrameQueue(FRAGMENT);
            FrameReader receiver = new FrameReader();
            ArrayDeque<byte[]> slowBulk = new ArrayDeque<>();
            FrameQueue.Sink trunk = (lane, bytes, at, length) -> {
                byte[] copy = Arrays.copyOfRange(bytes, at, at + length);
                if (lane == Priority.BULK) {
                    slowBulk.add(copy);
                } else {
                    receiver.append(copy);
                }
            };
            List<Frame> sent = new ArrayList<>();
            List<Integer> arrived = new ArrayList<>();
            long bulkRead = 0;
            for (int step = 0; step < 10_000 && arrived.size() < 40; step++) {
                if (sent.size() < 40 && random.nextInt(3) == 0) {
                    sent.add(anyFrame(random, sent.size()));
                    sender.add(sent.getLast());
                } else if (!slowBulk.isEmpty() && random.nextBoolean()) {
                    bulkRead += slowBulk.element().length;
                    receiver.append(slowBulk.remove());
                    sender.confirm(bulkRead);
                } else {
                    sender.take(trunk, random.nextBoolean(), random.nextBoolean());
                }
                arrived.addAll(read(receiver));
            }
            assertThat(arrived).as("seed %d", seed).hasSize(40).doesNotHaveDuplicates();
            LongStream.range(0, 3).forEach(key -> assertInOrder(sent, arrived, key));
            assertThat(sender.bytes()).isZero();
        }
    }

    private static Frame anyFrame(Random random, int number) {
        int bytes = random.nextInt(3) == 0 ? 1 + random.nextInt(600) : 1 + random.nextInt(20);
        return switch (random.nextInt(10)) {
            case 0 -> barrier(number, bytes);
            case 1 -> control(number);
            default -> keyed(random.nextInt(3), number, bytes);
        };
    }

    private static void assertInOrder(List<Frame> sent, List<Integer> arrived, long key) {
        assertThat(arrived.stream().filter(number -> {
                    Frame frame = sent.get(number);
                    return frame instanceof Frame.Barrier
                            || (frame instanceof DepotFrame.Load && frame.orderKey() == key);
                }))
                .isSorted();
    }
}
