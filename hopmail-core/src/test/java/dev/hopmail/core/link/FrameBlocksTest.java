package dev.hopmail.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Labelled;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.FrameBytes;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The simulator gives nodes their frames one at a time, so blocks are tried here. */
class FrameBlocksTest {
    private static final int FRAGMENT_BYTES = 256;

    private final Random random = new Random(1);
    private final FrameReader reader =
            new FrameReader(tag -> tag == HostFrame.TURNED, () -> Codec.FORMAT, () -> Integer.MAX_VALUE);
    private final List<String> sent = new ArrayList<>();
    private final List<String> received = new ArrayList<>();
    private int behindOthers;

    @Test
    void everyFrameComesOnceAndInOrderWhereverReadsAndBlocksEnd() {
        byte[] stream = send(20_000);
        for (int at = 0, length; at < stream.length; at += length) {
            // Some reads hold more than a fragment's header would mean as a length.
            length = Math.min(stream.length - at, 1 + random.nextInt(random.nextInt(200) == 0 ? 100_000 : 300));
            reader.lend(stream, at, length);
            for (Frame frame; (frame = reader.next(Frame.MAX_BYTES)) != null; ) {
                receive(frame);
            }
            reader.keepRest();
        }

        assertThat(received).isEqualTo(sent);
        assertThat(behindOthers).isGreaterThan(5_000);
    }

    private byte[] send(int frames) {
        FrameQueue queue = new FrameQueue(FRAGMENT_BYTES);
        Out stream = new Out(0);
        for (int number = 1; number <= frames; number++) {
            byte[] note = new byte[random.nextInt(random.nextInt(10) == 0 ? 4 * FRAGMENT_BYTES : 20)];
            Arrays.fill(note, (byte) HostFrame.TURNED);
            Frame frame = random.nextInt(10) == 0
                    ? new HostFrame.Ping(number)
                    : new HostFrame.Turned(1, number, Input.timer("t"), List.of(new Action.Note(note)));
            sent.add(hex(frame));
            queue.add(frame);
            if (random.nextInt(20) == 0) {
                queue.addHeartbeat();
                queue.addReceipt();
            }
            while (queue.bytes() > 0) {
                queue.take((_, bytes, offset, length) -> stream.writeRaw(bytes, offset, length));
            }
        }
        return stream.toBytes();
    }

    private void receive(Frame frame) {
        if (!(frame instanceof FrameBytes block)) {
            received.add(hex(frame));
            return;
        }
        received.add(hex(block.in()));
        for (; random.nextInt(20) > 0 && block.next(); behindOthers++) {
            assertThat(block.tag()).isEqualTo(HostFrame.TURNED);
            received.add(hex(block.in()));
        }
    }

    private static String hex(Frame frame) {
        return hex(new In(Wire.FRAMES.encode(frame)));
    }

    private static String hex(In in) {
        return HexFormat.of().formatHex(in.array(), in.position(), in.position() + in.remaining());
    }

    @Test
    void aLabelHoldsOnlyForItsOwnFrame() {
        byte[] turn = Wire.FRAMES.encode(new HostFrame.Turned(1, 1, Input.timer("t"), List.of()));
        reader.append(new byte[] {0, (byte) (2 + turn.length), (byte) Labelled.MARK, Codec.FORMAT});
        reader.append(turn);
        reader.append(new byte[] {0, (byte) turn.length});
        reader.append(turn);

        FrameBytes block = (FrameBytes) Objects.requireNonNull(reader.next(Frame.MAX_BYTES));
        assertThat(block.in().format()).isEqualTo(Codec.FORMAT);
        assertThat(block.next()).isTrue();
        assertThat(block.in().format()).isEqualTo(Codec.FIRST_LEVEL);
    }
}
