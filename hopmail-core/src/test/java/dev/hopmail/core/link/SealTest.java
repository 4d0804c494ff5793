package dev.hopmail.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.link.RelayFrame.Contents;
import dev.hopmail.core.link.RelayFrame.Sealed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Whatever a relay does to a stream, its receiver takes only the sender's steps, each once and in order. */
class SealTest {
    private static final long STREAM = 7;

    private final byte[] key = Seal.keyFrom("secret");
    private final Seal sender = new Seal(STREAM, key, true);
    private final Seal receiver = new Seal(STREAM, key, false);
    private final Out scratch = new Out(16);

    private static Contents step(long number) {
        return new Contents(number, new TrunkFrame.Hangup(new TrunkFrame.Ends(1, 2, number, 0)), 0, 0);
    }

    @Test
    void onlyTheOtherEndOpensAFrame() {
        Sealed sealed = sender.close(step(1), scratch);

        assertThat(receiver.open(sealed)).isEqualTo(step(1));
        assertThat(sender.open(sealed)).isNull();
        assertThat(new Seal(STREAM, Seal.keyFrom("other"), false).open(sealed)).isNull();
    }

    @Test
    void noChangedFrameOpens() {
        Random random = new Random(1);
        for (int i = 1; i < 300; i++) {
            Sealed sealed = sender.close(step(i), scratch);
            byte[] bytes = sealed.bytes().toBytes();
            byte[] flipped = bytes.clone();
            flipped[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            byte[] cut = Arrays.copyOf(bytes, random.nextInt(bytes.length));

            assertThat(receiver.open(new Sealed(STREAM, sealed.nonce(), Slice.of(flipped))))
                    .isNull();
            assertThat(receiver.open(new Sealed(STREAM, sealed.nonce(), Slice.of(cut))))
                    .isNull();
            assertThat(receiver.open(new Sealed(STREAM, sealed.nonce() + 2, sealed.bytes())))
                    .isNull();
            assertThat(receiver.open(sealed)).isEqualTo(step(i));
        }
    }

    @Test
    void stepsThatAreShuffledAndRepeatedAreTakenOnceAndInOrder() {
        List<Long> numbers =
                LongStream.range(1, OutboundStream.WINDOW_STEPS).boxed().toList();
        List<Long> arrivals = new ArrayList<>(numbers);
        arrivals.addAll(numbers);
        Collections.shuffle(arrivals, new Random(1));
        List<Long> taken = new ArrayList<>();
        InboundStream stream = new InboundStream(
                "relay", receiver, frame -> taken.add(frame.ends().fromHalf()));

        arrivals.forEach(number -> stream.arrived(step(number)));

        assertThat(taken).isEqualTo(numbers);
    }
}
