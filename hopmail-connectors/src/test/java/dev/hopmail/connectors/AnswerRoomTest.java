package dev.hopmail.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AnswerRoomTest {
    private static final int MIB = 1 << 20;
    private static final Endpoint GATEWAY = Endpoint.parse("http://gateway/");

    private final AnswerRoom room = new AnswerRoom(MIB);
    private final List<EmbeddedChannel> channels =
            Stream.generate(EmbeddedChannel::new).limit(6).toList();

    private List<Boolean> read() {
        return channels.stream().map(channel -> channel.config().isAutoRead()).toList();
    }

    @Test
    void pastTheBudgetLargeAnswersTakeTurnsAndSmallOnesGoOn() {
        channels.subList(0, 5).forEach(channel -> room.holds(channel, GATEWAY, MIB));
        room.holds(channels.get(5), GATEWAY, 100);
        assertThat(read()).containsExactly(true, true, true, false, false, true);

        room.ended(channels.get(1));
        assertThat(read()).containsExactly(true, true, true, true, false, true);
    }

    @Test
    void anotherEndpointsAnswerDoesNotWaitBehindThem() {
        channels.subList(0, 5).forEach(channel -> room.holds(channel, GATEWAY, MIB));
        room.holds(channels.get(5), Endpoint.parse("http://other/"), MIB);

        assertThat(read()).containsExactly(true, true, true, false, false, true);
    }

    @Test
    void answersThatHaveEndedHoldNothing() {
        channels.subList(0, 5).forEach(channel -> room.holds(channel, GATEWAY, MIB));
        channels.subList(0, 5).forEach(room::ended);

        List<EmbeddedChannel> later =
                Stream.generate(EmbeddedChannel::new).limit(4).toList();
        later.forEach(channel -> room.holds(channel, GATEWAY, MIB / 4));

        assertThat(later).allMatch(channel -> channel.config().isAutoRead());
    }
}
