import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The least thread CPU time, of 1,000 short rounds, for one turn's values: read a message, read a key, write the key, write a message. The second column adds
 * the design that lost, reading every write back. Run: java -cp 'hopmail-cli/target/lib/*' ValueCost.java
 */
public class ValueCost {
    public record Reading(String meter, long pulses, double volts, boolean live, Instant at) {}

    public record Checked(String meter, BigDecimal price, List<String> tags) {
        public Checked {
            tags = List.copyOf(tags);
        }
    }

    public record Table(Map<String, Reading> rows) {}

    public static class Bean {
        public String meter = "m-1";
        public long pulses = 41;
    }

    static Object sink;

    public static void main(String[] arguments) {
        Reading reading = new Reading("m-1", 41, 229.7, true, Instant.ofEpochSecond(1_799_222_400));
        time(Long.class, 41L, 200);
        time(Reading.class, reading, 100);
        time(Checked.class, new Checked("m-1", new BigDecimal("1.50"), List.of("a", "b")), 100);
        time(Table.class, new Table(IntStream.range(0, 100).boxed().collect(Collectors.toMap(i -> "m" + i, _ -> reading))), 1);
        time(Bean.class, new Bean(), 100);
    }

    static <T> void time(Class<T> type, T value, int turns) {
        StateKey<T> key = StateKey.of("key", type);
        Payload message = Payload.of(value);
        var threads = java.lang.management.ManagementFactory.getThreadMXBean();
        long[] best = {Long.MAX_VALUE, Long.MAX_VALUE};
        for (int round = 0; round < 2_000; round++) {
            long start = threads.getCurrentThreadCpuTime();
            for (int i = 0; i < turns; i++) {
                byte[] state = key.encode(key.decode(message.bytes()));
                Payload sent = Payload.of(message.as(type));
                sink = round % 2 == 0 ? sent : value.equals(key.decode(state)) & value.equals(sent.as(type));
            }
            best[round % 2] = Math.min(best[round % 2], (threads.getCurrentThreadCpuTime() - start) / turns);
        }
        System.out.printf("%-8s %8d ns %8d ns%n", type.getSimpleName(), best[0], best[1]);
    }
}
