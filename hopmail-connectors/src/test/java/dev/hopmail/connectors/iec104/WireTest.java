package dev.hopmail.connectors.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.PointValue;
import dev.hopmail.api.PointValue.Flaw;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Frames written out by the byte, from stations that misbehave too. */
@Timeout(120)
final class WireTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String INTERROGATION = "64010600010000000014";

    /** A station that a test plays step by step. */
    private static final class Script implements AutoCloseable {
        private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        private final Bench bench;
        private Socket socket;
        private int sent;
        private int received;
        private int tests;

        Script(String settings) throws IOException, InterruptedException {
            bench = new Bench(listener.getLocalPort(), settings);
            connect();
        }

        void connect() throws IOException, InterruptedException {
            socket = listener.accept();
            sent = 0;
            received = 0;
            assertThat(frame()).isEqualTo("07000000");
            write("0b000000");
            assertThat(request()).isEqualTo("64010600010000000014");
            say("03011400 0100 e90300 02");
            say("64010a00 0100 000000 14");
            bench.ready();
        }

        String frame() throws IOException {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            String frame = HEX.formatHex(in.readNBytes(in.readUnsignedShort() & 0xFF));
            tests += frame.equals("43000000") ? 1 : 0;
            return frame;
        }

        String request() throws IOException {
            String frame = frame();
            received += frame.length() > 8 ? 1 : 0;
            return frame.length() > 8 ? frame.substring(8) : request();
        }

        void write(String frame) throws IOException {
            socket.getOutputStream().write(HEX.parseHex("68%02x%s".formatted(frame.length() / 2, frame)));
        }

        void say(String asdu) throws IOException {
            write("%02x00%02x00%s".formatted(2 * sent++, 2 * received, asdu.replace(" ", "")));
        }

        /** Reads until the connector hangs up. */
        List<String> rest() {
            List<String> frames = new ArrayList<>();
            try {
                while (true) {
                    frames.add(frame());
                }
            } catch (IOException _) {
                return frames.stream().filter(frame -> !frame.startsWith("01")).toList();
            }
        }

        @Override
        public void close() throws IOException {
            bench.close();
            socket.close();
            listener.close();
        }
    }

    private static String answer(String step) {
        return switch (step) {
            case "selected" -> "2e010700 0100 010000 81";
            case "accepted" -> "2e010700 0100 010000 01";
            case "refused" -> "2e014700 0100 010000 01";
            case "other-value" -> "2e010700 0100 010000 02";
            case "other-point" -> "2e010700 0100 020000 01";
            case "other-station" -> "2e010700 0200 010000 01";
            case "ended" -> "2e010a00 0100 010000 01";
            case "other-ended" -> "2e010a00 0100 010000 02";
            case "select-ended" -> "2e010a00 0100 010000 81";
            case "open-in-2020" -> "1f010300 0100 e90300 01 0000000001 0114";
            case "failed" -> "2e014a00 0100 010000 01";
            case "open" -> "03010b00 0100 e90300 01";
            case "travelling" -> "03010b00 0100 e90300 00";
            case "open-invalid" -> "03010b00 0100 e90300 81";
            case "open-in-2099" -> "1f010300 0100 e90300 01 0000000001 0163";
            case "refused-to-another" -> "2e014705 0100 010000 01";
            case "accepted-for-another" -> "2e010705 0100 010000 01";
            case "shown-open" -> "03011400 0100 e90300 01";
            case "shown-closed" -> "03011400 0100 e90300 02";
            case "shown-open-to-another" -> "03011405 0100 e90300 01";
            default -> throw new IllegalArgumentException(step);
        };
    }

    /** After its answers, the station sends a frame out of sequence, which ends the connection. */
    @ParameterizedTest
    @CsvSource({
        "'', NOT_SENT",
        "accepted, UNCERTAIN",
        "selected, UNCERTAIN",
        "selected refused, REFUSED",
        "selected selected open ended, UNCERTAIN",
        "selected other-value open ended, UNCERTAIN",
        "selected other-point open ended, UNCERTAIN",
        "selected other-station open ended, UNCERTAIN",
        "selected open ended, UNCERTAIN",
        "selected accepted open, UNCERTAIN",
        "selected accepted ended, UNCERTAIN",
        "selected accepted travelling ended, UNCERTAIN",
        "selected accepted open-invalid ended, UNCERTAIN",
        "selected accepted open failed, UNCERTAIN",
        "selected accepted open other-ended, UNCERTAIN",
        "selected accepted open select-ended, UNCERTAIN",
        "selected accepted open ended, UNCERTAIN",
        "selected accepted ended open-in-2099, UNCERTAIN",
        "selected accepted shown-open ended, UNCERTAIN",
        "selected accepted ended open shown-closed, UNCERTAIN",
        "selected accepted ended open shown-open-to-another, UNCERTAIN",
        "selected accepted-for-another open ended shown-open, UNCERTAIN",
        "selected refused-to-another accepted open ended shown-open, CONFIRMED",
        "selected accepted travelling open ended shown-open, CONFIRMED",
        "selected accepted ended open shown-open, CONFIRMED"
    })
    void onlyTheWholeSequenceConfirms(String steps, String outcome) throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            var attempt = station.bench.connector.perform(Bench.command("s1", false, () -> false));
            assertThat(station.request()).isEqualTo("2e010600010001000081");
            List<String> answers = Stream.of(steps.split(" ", -1))
                    .filter(step -> !step.isEmpty())
                    .toList();
            try {
                for (int i = 0; i < answers.size(); i++) {
                    station.say(answer(answers.get(i)));
                    if (i == 0 && answers.getFirst().equals("selected")) {
                        assertThat(station.request()).isEqualTo("2e010600010001000001");
                    }
                }
                station.sent++;
                station.say(answer("open"));
            } catch (IOException _) {
                // The connector has hung up already.
            }

            assertThat(Bench.outcome(attempt)).startsWith(outcome);
            assertThat(station.rest()).allMatch(frame -> frame.endsWith(INTERROGATION));
        }
    }

    @Test
    void aRefusedInterrogationIsSentAgainAndAReadWaitsForIt() throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.say("46010400 0100 000000 00");
            assertThat(station.request()).isEqualTo(INTERROGATION);
            // This word of a restart has crossed that interrogation.
            station.say("46010400 0100 000000 00");
            station.say("64014700 0100 000000 14");

            assertThat(station.request()).isEqualTo(INTERROGATION);
            assertThat(station.bench
                            .connector
                            .read(Bench.command("s1", "", () -> false))
                            .handle((value, _) -> value)
                            .join())
                    .isNull();
            station.say(answer("shown-open"));
            station.say("64010a00 0100 000000 14");
            assertThat(Objects.requireNonNull(station.bench.read("s1").payload())
                            .as(PointValue.class)
                            .off())
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"open-in-2020", "open-in-2099", "open"})
    void aReadIsNotAnsweredByAnEventThatIsOlderThanTheInterrogation(String event)
            throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            // While this answer is not acknowledged, no pause shows that the station's buffer is empty.
            station.bench.synced = new CompletableFuture<>();
            station.say("46010400 0100 000000 00");
            assertThat(station.request()).isEqualTo(INTERROGATION);
            station.say(answer("shown-closed"));
            station.say("64010a00 0100 000000 14");
            station.say(answer(event));
            station.bench.nextChange();

            var read = station.bench.connector.read(Bench.command("s1", "", () -> false));
            assertThat(station.request()).isEqualTo(INTERROGATION);
            station.say(answer("shown-closed"));
            assertThat(Objects.requireNonNull(read.join().payload())
                            .as(PointValue.class)
                            .on())
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"open-in-2099", "open"})
    void norByOneThatItsBufferHasKeptThroughAPause(String event) throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            Thread.sleep(4_000);
            station.say(answer(event));
            station.bench.nextChange();

            var read = station.bench.connector.read(Bench.command("s1", "", () -> false));
            assertThat(station.request()).isEqualTo(INTERROGATION);
            station.say(answer("shown-closed"));
            assertThat(Objects.requireNonNull(read.join().payload())
                            .as(PointValue.class)
                            .on())
                    .isTrue();
        }
    }

    @Test
    void aReadGivesNoInterrogationsValueAfterAnEventThatHasChangedIt() throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.say(answer("open-in-2020"));
            station.bench.nextChange();
            var first = station.bench.connector.read(Bench.command("s1", "", () -> false));
            assertThat(station.request()).isEqualTo(INTERROGATION);
            station.say(answer("shown-closed"));
            station.say("64010a00 0100 000000 14");
            station.say(answer("open-in-2099"));
            station.bench.nextChange();
            assertThat(first).isCompleted();

            var second = station.bench.connector.read(Bench.command("s1", "", () -> false));
            assertThat(station.request()).isEqualTo(INTERROGATION);
            station.say(answer("shown-open"));
            assertThat(Objects.requireNonNull(second.join().payload())
                            .as(PointValue.class)
                            .off())
                    .isTrue();
        }
    }

    @Test
    void aReadGetsItsInterrogationsValueThoughTheBufferGoesOn() throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.say(answer("open-in-2020"));
            station.bench.nextChange();
            var read = station.bench.connector.read(Bench.command("s1", "", () -> false));
            assertThat(station.request()).isEqualTo(INTERROGATION);
            station.say(answer("shown-closed"));
            station.say(answer("open-in-2099"));
            station.say("64010a00 0100 000000 14");
            station.bench.nextChange();

            assertThat(Objects.requireNonNull(read.join().payload())
                            .as(PointValue.class)
                            .on())
                    .isTrue();
        }
    }

    /** It may be from the station's buffer, or the station's clock may be wrong. */
    @ParameterizedTest
    @CsvSource({"01, CONFIRMED", "02, UNCERTAIN"})
    void aPositionFromBeforeTheConnectionConfirmsOnlyIfAnInterrogationAgrees(String position, String outcome)
            throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            var attempt = station.bench.connector.perform(Bench.command("s1", false, () -> false));
            station.request();
            station.say(answer("selected"));
            station.request();
            for (String step : List.of("accepted", "ended", "open-in-2020")) {
                station.say(answer(step));
            }
            station.bench.nextChange();
            station.bench.read("trip");
            assertThat(attempt).isNotDone();

            assertThat(station.request()).isEqualTo("64010600010000000014");
            station.say("03011400 0100 e90300 " + position);
            station.sent++;
            station.say(answer("open"));
            assertThat(Bench.outcome(attempt)).startsWith(outcome);
        }
    }

    @Test
    void aChangeThatIsReportedForTwoCausesIsOneEvent() throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.say("1f010b00 0100 e90300 01 0000000001 0114");
            station.say(answer("open-in-2020"));
            station.say("01010300 0100 d10700 01");

            assertThat(station.bench.nextChange().point()).isEqualTo("s1");
            assertThat(station.bench.nextChange().point()).isEqualTo("trip");
        }
    }

    @Test
    void changesThatComeWithoutATimeAndThenWithOneAreOneEventEach() throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.say("01010300 0100 d10700 01");
            station.say("01010300 0100 d10700 00");
            station.say("1e010300 0100 d10700 01 0000000001 0114");
            station.say("1e010300 0100 d10700 00 0100000001 0114");
            station.say("1e010300 0100 d10700 01 0200000001 0114");

            assertThat(station.bench.nextChange().on()).isTrue();
            assertThat(station.bench.nextChange().off()).isTrue();
            assertThat(station.bench.nextChange().time()).isEqualTo("2020-01-01T00:00:00.002Z");
            assertThat(station.bench.gaps)
                    .as("the first two with a time may as well have been changes")
                    .hasSize(2);
        }
    }

    /** The earlier changes are results of commands, or have a time that is marked invalid. */
    @ParameterizedTest
    @CsvSource({"01010b00, ''", "1e010300, 0000800001 0114"})
    void aChangeIsNoCopyOfOneThatCannotHaveAny(String header, String time) throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.say(header + " 0100 d10700 00 " + time);
            station.say(header + " 0100 d10700 01 " + time);
            station.say("1e010300 0100 d10700 00 0200000001 0114");
            station.say(answer("open-in-2020"));

            assertThat(station.bench.nextChange().off()).isTrue();
            assertThat(station.bench.nextChange().on()).isTrue();
            assertThat(station.bench.nextChange().time()).isEqualTo("2020-01-01T00:00:00.002Z");
            assertThat(station.bench.gaps).isEmpty();
        }
    }

    @Test
    void aReportThatCannotBeReadIsAGapIfItMayBeOfAKnownPoint() throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.say("04010300 0100 630000 01 000000");
            station.say("67010700 0100 000000 00000000010114");
            station.say("02020300 0100 630000 01 000000 d10700 01 000000");
            station.say("0102");

            assertThat(station.bench.gaps.take()).contains("type 2,");
            assertThat(station.bench.gaps.take()).contains("only 2 bytes");
        }
    }

    @Test
    void aStationThatStaysAwayIsReportedUntilItIsBack() throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.socket.close();
            station.listener.accept().close();
            assertThat(station.bench.reachable.poll(60, TimeUnit.SECONDS)).isFalse();

            station.connect();
            assertThat(station.bench.reachable.take()).isTrue();
        }
    }

    @Test
    void aSilentLineIsTestedAndThenGivenUp() throws IOException, InterruptedException {
        try (Script station = new Script("t3=1 t1=4")) {
            assertThat(station.rest()).isSubsetOf("43000000");
            assertThat(station.tests).isOne();
        }
    }

    @Test
    void aTestFrameIsAnsweredAndAStationThatRestartsIsInterrogatedAgain() throws IOException, InterruptedException {
        try (Script station = new Script("")) {
            station.write("43000000");
            while (!station.frame().equals("83000000")) {
                assertThat(station.socket.isClosed()).isFalse();
            }
            station.say("7f010300 0100 000000 ffff");
            station.say("46010400 0100 000000 00");

            assertThat(station.request()).isEqualTo("64010600010000000014");
        }
    }

    private static List<PointValue> values(String hex, ZoneId zone) {
        Asdu asdu = Asdu.decode(HEX.parseHex(hex.replace(" ", "")));
        ReportType type = ReportType.of(asdu.type());
        return type == null
                ? List.of()
                : asdu.items().stream()
                        .map(item -> type.read("" + item.address(), asdu, item.element(), zone))
                        .toList();
    }

    @Test
    void reportsHaveTheirValuesFlawsAndTimes() {
        ZoneId berlin = ZoneId.of("Europe/Berlin");
        assertThat(values("0b821400 0100 0a0000 d4fe00 ff7f11", berlin))
                .containsExactly(
                        new PointValue("10", -300, List.of(), null, true),
                        new PointValue("11", 32_767, List.of(Flaw.BLOCKED, Flaw.OVERFLOW), null, true));
        assertThat(values("0d018300 0100 0a0000 0000c07f60", berlin).getFirst().flaws())
                .containsExactly(Flaw.INVALID, Flaw.NOT_TOPICAL, Flaw.SUBSTITUTED, Flaw.TEST);
        assertThat(values("05010300 0100 0a0000 7d00", berlin).getFirst().value())
                .isEqualTo(-3);
        // Half past two on the night when the clocks go back: in summer time, in winter time, and marked invalid.
        assertThat(values(
                        "1e030300 0100 0a0000 01 00001e82190a1a 0a0000 01 00001e02190a1a 0a0000 01 00009e02190a1a",
                        berlin))
                .extracting(PointValue::time)
                .containsExactly(Instant.parse("2026-10-25T00:30:00Z"), Instant.parse("2026-10-25T01:30:00Z"), null);
    }

    @Test
    void noBytesDoMoreThanEndTheConnectionOrGetPassedOver() {
        Random random = new Random(1);
        int decoded = 0;
        for (int i = 0; i < 20_000; i++) {
            ReportType type = ReportType.values()[random.nextInt(ReportType.values().length)];
            byte[] element = new byte[type.bytes + TimeTag.BYTES];
            random.nextBytes(element);
            ByteBuf frame = new Apdu.Information(
                            i, 0, Asdu.of(type.timedCode, 3, 1, i, element).encode())
                    .encode();
            random.ints(random.nextInt(3), 0, frame.readableBytes()).forEach(at -> frame.setByte(at, random.nextInt()));
            EmbeddedChannel channel = new EmbeddedChannel(new Apdu.Decoder());
            try {
                channel.writeInbound(frame.readRetainedSlice(random.nextInt(frame.readableBytes())));
                channel.writeInbound(frame);
                if (channel.readInbound() instanceof Apdu.Information numbered) {
                    List<PointValue> values = values(HEX.formatHex(numbered.asdu()), ZoneOffset.UTC);
                    assertThat(values).allMatch(value -> Double.isFinite(value.value()));
                    decoded += values.size();
                }
            } catch (CorruptedFrameException | IllegalArgumentException e) {
                assertThat(e.getMessage()).containsAnyOf("no frame of", "a message of");
            }
        }
        assertThat(decoded).isBetween(10_000, 19_000);
    }
}
