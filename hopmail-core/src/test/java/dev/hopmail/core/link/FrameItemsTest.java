package dev.hopmail.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity.Role;
import dev.hopmail.core.uplink.HostFrame;
import java.util.Arrays;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The limit on what a host's frame decodes to. */
class FrameItemsTest {
    private static Frame fromHost(Frame frame) {
        FrameQueue queue = new FrameQueue(Frame.FRAGMENT_BYTES);
        FrameReader reader = new FrameReader(_ -> false, () -> Codec.FORMAT, Role.HOST::mostFrameItems);
        queue.add(frame);
        while (queue.bytes() > 0) {
            queue.take((_, bytes, from, length) -> reader.append(bytes, from, length));
        }
        return Objects.requireNonNull(reader.next(Role.HOST.mostFrameBytes()));
    }

    @Test
    void theShortestOfferOfAMillionAgentsPasses() {
        long[] pairs = new long[2_000_000];
        Arrays.setAll(pairs, i -> i % 2 == 0 ? i / 2 + 1 : 0);

        assertThat(((HostFrame.Offer) fromHost(new HostFrame.Offer(1, pairs))).copies())
                .isEqualTo(1_000_000);
    }

    @Test
    void oneOfZerosDoesNot() {
        assertThatThrownBy(() -> fromHost(new HostFrame.Offer(1, new long[2_000_000])))
                .hasMessageContaining("too many items");
    }
}
