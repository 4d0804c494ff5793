package dev.hopmail.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.wire.WireTypes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestRightsTest {
    @Test
    void someoneHasDecidedTheRightOfEachRequest() throws IOException {
        List<String> requests = Stream.concat(
                        new WireTypes().alternatives().get(Request.class).stream(), Stream.of(AgentRequest.Op.class))
                .flatMap(RequestRightsTest::records)
                .map(type -> type.getName().replaceAll(".*\\.", "").replace('$', '.'))
                .distinct()
                .toList();

        try (InputStream table = getClass().getResourceAsStream("/rights.txt")) {
            assertThat(new String(table.readAllBytes(), StandardCharsets.UTF_8)
                            .lines()
                            .filter(line -> !line.startsWith("#"))
                            .flatMap(line -> Arrays.stream(line.split(" +")).skip(1)))
                    .as("the requests in src/test/resources/rights.txt")
                    .containsExactlyInAnyOrderElementsOf(requests);
        }
    }

    private static Stream<Class<?>> records(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(RequestRightsTest::records);
    }
}
