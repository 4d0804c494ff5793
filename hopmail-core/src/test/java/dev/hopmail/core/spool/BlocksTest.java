package dev.hopmail.core.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BlocksTest {
    private static final String FILE = "queue.0.events";

    private final List<SpooledEvent> events = IntStream.range(0, 20)
            .mapToObj(i -> new SpooledEvent(
                    SpooledEvent.Kind.EVENT,
                    7,
                    i,
                    1_000 + i,
                    5,
                    new QueueName("rtü", "a"),
                    "",
                    Payload.of("e" + i),
                    new SpooledEvent.Stamp(i, i == 0, i > 5)))
            .toList();

    private byte[] file() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        events.forEach(event -> bytes.writeBytes(event.encode(FILE, 9)));
        return bytes.toByteArray();
    }

    @Test
    void aFileIsReadBackUnderItsOwnNameOnly() {
        assertThat(SpooledEvent.scan(FILE, file())).isEqualTo(new Blocks.Scan<>(events, false));
        assertThat(SpooledEvent.scan("queue.1.events", file()).items()).isEmpty();
    }

    private static SpooledEvent withoutPreface(SpooledEvent event) {
        return SpooledEvent.scan(FILE, event.encode(FILE, 8)).items().getFirst();
    }

    @Test
    void eachRecordOfLevel9EndsWithItsBlockOfLevel8() {
        events.forEach(event -> assertThat(event.encode(FILE, 9)).endsWith(event.encode(FILE, 8)));
    }

    @Test
    void damageIsNoticedAndCostsOnlyItsOwnBlock() {
        Random random = new Random(1);
        for (int i = 0; i < 5_000; i++) {
            byte[] bytes = file();
            bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
            Blocks.Scan<SpooledEvent> scan = SpooledEvent.scan(FILE, bytes);
            assertThat(scan.damaged()).isTrue();
            assertThat(scan.items().stream().filter(event -> event.stamp() != null))
                    .hasSize(events.size() - 1)
                    .isSubsetOf(events);
            assertThat(scan.items())
                    .map(BlocksTest::withoutPreface)
                    .doesNotHaveDuplicates()
                    .isSubsetOf(events.stream().map(BlocksTest::withoutPreface).toList());

            byte[] torn = Arrays.copyOf(Arrays.copyOf(file(), random.nextInt(bytes.length)), bytes.length);
            List<SpooledEvent> kept = SpooledEvent.scan(FILE, torn).items();
            assertThat(kept).isEqualTo(events.subList(0, kept.size()));
        }
    }
}
