package dev.hopmail.core.link;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;
import org.jspecify.annotations.Nullable;

/** What trunks carry for a stream: a spell in which one server's frames for another go by a relay. All share one lane, and so keep their order. */
public sealed interface RelayFrame extends TrunkFrame, Frame.Control {
    /** Begins a stream, and ends any earlier one. Only on the two servers' own trunk, which proves whose key it is. */
    @Tag(133)
    @Since(8)
    record Offer(long stream, String relay, byte[] key) implements RelayFrame {}

    @Tag(134)
    @Since(8)
    record Accept(long stream) implements RelayFrame {}

    /** {@link Contents} that only the stream's two ends can read or make. */
    @Tag(135)
    @Since(8)
    record Sealed(long stream, long nonce, Slice bytes) implements RelayFrame {}

    /** Asks a relay to pass it on, with that gap between packets. */
    @Tag(136)
    @Since(8)
    record Onward(String to, int gapMicros, Sealed sealed) implements RelayFrame {}

    /** From a relay. {@code from} says only which keys to try. */
    @Tag(137)
    @Since(8)
    record Passed(String from, Sealed sealed) implements RelayFrame {}

    /** Measures a server that might relay. */
    @Tag(128)
    @Since(8)
    record Probe() implements RelayFrame {}

    @Tag(129)
    @Since(8)
    record Echo(boolean willing) implements RelayFrame {}

    /**
     * One step of a stream, or only an acknowledgment.
     *
     * @param number from 1, or 0 if it is no step
     * @param taken how many steps its sender has had of {@code takenOf}, a stream in the other direction
     */
    @Since(8)
    record Contents(long number, TrunkFrame.@Nullable OfCircuit frame, long takenOf, long taken) {}
}
