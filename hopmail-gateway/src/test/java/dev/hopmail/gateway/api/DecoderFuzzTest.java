package dev.hopmail.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedCursor;
import dev.hopmail.core.feed.FeedPosition;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.http.Json;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever comes from outside is read or refused, in a process whose heap is a quarter of the smallest server's. */
class DecoderFuzzTest {
    private static final int SEEDS = 1_000;
    private static final int SEEDS_TO_A_LARGE_INPUT = 50;
    private static final byte[] HUGE_COUNT = {-2, -1, -1, -1, 7};
    private static final String VALUE = "{\"b\":[[1,-2.5e3],{\"c\":null}],\"a\":\"é\\u20ac\\n\",\"d\":{\"e\":true}}";

    private record Decoder(
            String name, Class<? extends RuntimeException> refusal, Payload sound, Consumer<byte[]> read) {
        Decoder(String name, Class<? extends RuntimeException> refusal, byte[] sound, Consumer<byte[]> read) {
            this(name, refusal, new Payload("", sound), read);
        }
    }

    /** For a decoder that must take anything. */
    private static final class Never extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @ParameterizedTest
    @ValueSource(strings = {"damaged", "crowded"})
    void noInputEndsAProcessWithASmallHeap(String input) throws Exception {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DecoderFuzzTest.class.getName(),
                        input)
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);

        assertThat(child.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) {
        if (arguments[0].equals("crowded")) {
            digestManyKeysAtOnce();
        } else {
            decoders().forEach(DecoderFuzzTest::fuzz);
        }
    }

    private static void digestManyKeysAtOnce() {
        StringBuilder json = new StringBuilder("{\"\":0");
        for (int key = 0; key < 150_000; key++) {
            json.append(",\"").append(key).append("\":0");
        }
        Payload message = new Payload("Keys", bytes(json + "}"));
        for (int sender = 0; sender < 16; sender++) {
            Thread.ofPlatform().start(() -> Digests.of(message));
        }
    }

    private static Stream<Decoder> decoders() {
        Feed feed = Feed.values()[0];
        var position = new FeedPosition(5, 6, List.of(new FeedPosition.Fork(7, 8, 9)));
        Codec<Request> requests = Codec.of(Request.class);
        var hosts = new RosterRequest.AddHosts(List.of(new ClusterMap.Host("h", "r", "m", 0, false)), false);
        var creation = new AgentRequest.ToAgent("a", 0, new AgentRequest.Ingest("s", 1, -1, "T", false, List.of()));
        return Stream.of(
                new Decoder(
                        "body",
                        HttpProblem.class,
                        bytes("{\"kind\":\"K\",\"value\":" + VALUE + "}"),
                        body -> Payloads.read(Fields.parse(body, Payloads.FIELDS))),
                new Decoder(
                        "fields", HttpProblem.class, bytes(VALUE), body -> Fields.parse(body, List.of("a", "b", "d"))),
                new Decoder("digest", Never.class, bytes(VALUE), value -> Digests.of(new Payload("K", value))),
                new Decoder(
                        "state",
                        Never.class,
                        bytes(VALUE),
                        value -> Json.MAPPER.writeValueAsBytes(Payloads.write(new Payload("K", value)))),
                new Decoder(
                        "cause",
                        Never.class,
                        bytes("00-trace\n1\t2\tagent\tinput\twhy"),
                        cause -> Causes.decode(new String(cause, UTF_8))),
                new Decoder(
                        "cursor",
                        IllegalArgumentException.class,
                        Base64.getUrlDecoder().decode(FeedCursor.encode(feed, "", List.of(position))),
                        cursor -> FeedCursor.decode(feed, "", text(cursor))),
                new Decoder(
                        "lane",
                        HttpProblem.class,
                        Codec.of(LaneId.class).encode(new LaneId(1, "s", "a", 3)),
                        id -> LaneId.parse(text(id) + ".1")),
                new Decoder(
                        "order",
                        MalformedException.class,
                        requests.encode(new RosterRequest.Order(hosts, 1, 2)),
                        requests::decode),
                new Decoder("records", MalformedException.class, requests.encode(creation), requests::decode));
    }

    private static void fuzz(Decoder decoder) {
        decoder.read().accept(decoder.sound().bytes());
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            byte[] input = decoder.sound().bytes();
            for (int more = random.nextInt(3); more > 0; more--) {
                input = damage(input, random, 64);
            }
            input = seed % SEEDS_TO_A_LARGE_INPUT == 0
                    ? stretch(input, random, Limits.MESSAGE_BYTES - 1_000)
                    : damage(input, random, 5_000);
            try {
                decoder.read().accept(input);
            } catch (RuntimeException | StackOverflowError thrown) {
                if (!decoder.refusal().isInstance(thrown)) {
                    throw new AssertionError(decoder.name() + ", seed " + seed, thrown);
                }
            }
        }
    }

    private static byte[] damage(byte[] input, Random random, int mostAdded) {
        int at = random.nextInt(input.length);
        return switch (random.nextInt(5)) {
            case 0 -> replace(input, at, new byte[] {(byte) random.nextInt()});
            case 1 -> replace(input, at, new byte[] {input[random.nextInt(input.length)]});
            case 2 -> replace(input, at, HUGE_COUNT);
            case 3 -> replace(input, at, new byte[0]);
            default -> stretch(input, random, random.nextInt(mostAdded));
        };
    }

    /** Repeats a few bytes, which makes deep nests, long numbers and long lists. */
    private static byte[] stretch(byte[] input, Random random, int added) {
        int at = random.nextInt(input.length);
        int length = 1 + random.nextInt(Math.min(6, input.length - at));
        byte[] run = new byte[added / length * length + 1];
        for (int i = 0; i < run.length; i++) {
            run[i] = input[at + i % length];
        }
        return replace(input, at, run);
    }

    private static byte[] replace(byte[] input, int at, byte[] with) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(input.length + with.length);
        out.write(input, 0, at);
        out.writeBytes(with);
        out.write(input, at + 1, input.length - at - 1);
        return out.toByteArray();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static String text(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
