package dev.hopmail.core.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Location;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.Samples;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.store.MemorySpill;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetiredAnswersTest {
    private final Names names = new Names(new MemorySpill().disk(new SpillDisk.Sizes(0, 1, 32 << 10, 64 << 10)));

    private static SourceLetter event(int number) {
        return new SourceLetter(number, 1_000 + number, number, Payload.of("trip"), null);
    }

    @ParameterizedTest
    @CsvSource({
        "1, host-1/relays/r0, DUPLICATE",
        "100, host-1/relays/r99, DUPLICATE",
        "100, host-0/relays/r99, DUPLICATE",
        "100, host-1/relays/r100, RETIRED"
    })
    void anEventThatTheAgentHadFromAnotherHostIsNotSaidNeverToHaveActed(int devices, String source, Fate first) {
        SourceMark mark = new SourceMark(
                Samples.NONE.with(event(1), Samples.FIRST).entries(),
                false,
                1_001,
                false,
                1_001,
                0,
                new long[0],
                0,
                new byte[0],
                0,
                null,
                null,
                null,
                null);
        names.put(new HomeItem.Name("feeder", new Location("host-0", 4, 1), "dispatcher", 1)
                .retiredWith(IntStream.range(0, devices)
                        .mapToObj(n -> new LastLane("host-0/relays/r" + n, "feeder", 0, 1, mark))
                        .toList()));
        HomeItem.Name name = Objects.requireNonNull(names.get("feeder"));
        var call =
                new AgentRequest.Ingest(source, 0, SourceMark.NONE, "", false, List.of(event(1), event(2)), true, null);

        assertThat(RetiredAnswers.to(call, "feeder", key -> names.lastLanes(name, key)))
                .isEqualTo(new AgentAnswer.Ingested(List.of(first, Fate.RETIRED), null));
    }
}
