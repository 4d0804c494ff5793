package dev.hopmail.connectors.iec104;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.hopmail.api.PointValue;
import dev.hopmail.connectors.Connectors;
import dev.hopmail.connectors.iec104.SimulatedOutstation.Fault;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connector and the simulated outstation. */
@Timeout(120)
final class Iec104Test {
    private final SimulatedOutstation station = new SimulatedOutstation(1)
            .addSwitch("s1", 1, 1001, true)
            .addSwitch("s2", 2, 1002, true)
            .addSignal("trip", 2001)
            .addMeasurement("tap", 3, 3001)
            .addMeasurement("scaled", 4, 3002)
            .addMeasurement("share", 5, 3003);

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        station.close();
    }

    @Test
    void commandsActOnceAndTheirChangesAreReported() throws InterruptedException {
        try (Bench bench = new Bench(station.listen(0), "")) {
            assertThat(bench.events.take()).isEqualTo(new PointValue("s1", 1, List.of(), null, true));
            assertThat(Stream.of(
                            bench.operate("s1", false),
                            bench.operate("s2", false),
                            bench.operate("tap", 0.1),
                            bench.operate("s1", true)))
                    .containsOnly("CONFIRMED");

            assertThat(station.operations()).containsExactly("s1 opens", "s2 opens", "tap is set to 0.1", "s1 closes");
            assertThat(bench.nextChange()).matches(change -> change.off() && change.time() != null);
            assertThat(Objects.requireNonNull(bench.read("s1").payload())
                            .as(PointValue.class)
                            .on())
                    .isTrue();
        }
    }

    @Test
    void theCheckOfAPositionRepeatsNoValueToAgents() throws InterruptedException {
        try (Bench bench = new Bench(station.listen(0), "").ready()) {
            assertThat(List.of(bench.operate("s1", false), bench.operate("tap", 2)))
                    .containsOnly("CONFIRMED");

            assertThat(bench.events).isNotEmpty().noneMatch(PointValue::interrogated);
        }
    }

    @Test
    void whatAPointCannotTakeIsNotSent() throws InterruptedException {
        try (Bench bench = new Bench(station.listen(0), "").ready()) {
            assertThat(Stream.of(
                            bench.operate("s1", 1),
                            bench.operate("s1", "true"),
                            bench.operate("trip", true),
                            bench.operate("s9", true),
                            bench.operate("scaled", 40_000),
                            bench.operate("scaled", 1.5),
                            bench.operate("share", 1),
                            bench.operate("tap", 1e40)))
                    .allMatch(outcome -> outcome.startsWith("REFUSED not sent"));
            assertThat(station.operations()).isEmpty();
        }
    }

    @Test
    void aRefusedSelectIsRefusedAndSoIsAnUnknownAddress() throws InterruptedException {
        try (Bench bench = new Bench(station.listen(0), "points.s2.command=77").ready()) {
            station.failNext("s1", Fault.REFUSE);

            assertThat(bench.operate("s1", false)).startsWith("REFUSED rtu-7 refused the select");
            assertThat(bench.operate("s2", false)).endsWith("it does not know that object address");
            assertThat(station.operations()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"MUTE, did not answer the execute, 1", "JAM, did not report the new position, 0"})
    void silenceAfterTheExecuteIsUncertain(Fault fault, String detail, int operations) throws InterruptedException {
        try (Bench bench = new Bench(station.listen(0), "timeout_ms=500").ready()) {
            station.failNext("s1", fault);
            String outcome = "NOT_SENT";
            // As a host does, if a busy machine makes the select late.
            while (outcome.startsWith("NOT_SENT")) {
                outcome = bench.ready().operate("s1", false);
            }
            bench.ready();

            assertThat(outcome)
                    .startsWith("UNCERTAIN")
                    .containsAnyOf(detail, "did not answer the execute", "did not report");
            assertThat(station.operations().size()).isLessThanOrEqualTo(operations);
        }
    }

    @Test
    void aCommandThatIsCalledOffAfterItsSelectIsNotExecuted() throws InterruptedException {
        AtomicInteger selects = new AtomicInteger();
        int port = station.listen(0, tap(frame -> selects.addAndGet(frame.matches("680e.{8}2e010600.*81") ? 1 : 0)));
        try (Bench bench = new Bench(port, "").ready()) {
            assertThat(Bench.outcome(bench.connector.perform(Bench.command("s1", false, () -> selects.get() > 0))))
                    .startsWith("NOT_SENT");
            assertThat(bench.operate("s2", false)).isEqualTo("CONFIRMED");

            assertThat(station.operations()).containsExactly("s2 opens");
        }
    }

    @Test
    void anEventIsAcknowledgedOnlyOnceItIsSynced() throws InterruptedException {
        try (Bench bench = new Bench(station.listen(0), "").ready()) {
            bench.synced = new CompletableFuture<>();
            station.set("trip", 1);
            PointValue first = bench.nextChange();
            // A command's frames carry acknowledgments too.
            assertThat(bench.operate("scaled", 3)).isEqualTo("CONFIRMED");
            bench.synced = CompletableFuture.completedFuture(null);
            station.disconnect();

            assertThat(bench.nextChange()).isEqualTo(first);
            assertThat(bench.unique).containsExactly(first, first);
        }
    }

    @Test
    void eventsKeepTheirOrderAsTheNumbersWrapAround() throws InterruptedException {
        try (Bench bench = new Bench(station.listen(0), "").ready()) {
            // Set from the station's own thread, which spares each a hand-over.
            station.onOperation(_ -> IntStream.range(0, 33_000).forEach(i -> station.set("tap", i)));
            assertThat(bench.operate("scaled", 1)).isEqualTo("CONFIRMED");

            for (int i = 0; i < 33_000; i++) {
                assertThat(bench.events.take().value()).isEqualTo(i);
            }
        }
    }

    /** Gives each frame that either end sends, in hexadecimal. */
    private static Consumer<Channel> tap(Consumer<String> frames) {
        return channel -> channel.pipeline()
                .addLast(new LengthFieldBasedFrameDecoder(255, 1, 1), new ChannelDuplexHandler() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object frame) {
                        frames.accept(ByteBufUtil.hexDump((ByteBuf) frame));
                        context.fireChannelRead(frame);
                    }

                    @Override
                    public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
                        frames.accept(ByteBufUtil.hexDump((ByteBuf) frame));
                        var _ = context.write(frame, promise);
                    }
                });
    }

    private String run(String command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", command)
                .directory(folder.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String out = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(command).isZero();
        return out;
    }

    /** One line for each frame, with those fields that it has. */
    private List<String> dissect(List<String> frames, String fields) throws IOException, InterruptedException {
        Files.write(
                folder.resolve("frames"),
                frames.stream()
                        .map(hex -> "0000 " + hex.replaceAll("..", "$0 "))
                        .toList());
        String options = Stream.of(fields.split(" ", -1))
                .map(field -> " -e iec60870_" + field)
                .collect(Collectors.joining());
        return run("text2pcap -q -T 2404,40000 frames frames.pcap >&2 && TZ=UTC tshark -r frames.pcap -T fields -e _ws.malformed"
                        + options)
                .lines()
                .map(line ->
                        line.replace("True", "1").replace("False", "0").strip().replaceAll("\\s+", " "))
                .toList();
    }

    @Test
    void wiresharkReadsEachFrameAsItWasMeant() throws IOException, InterruptedException {
        Assumptions.assumeFalse(run("command -v tshark || true").isBlank(), "tshark is not installed");
        List<String> frames = new CopyOnWriteArrayList<>();
        int port = station.listen(0, tap(frames::add));
        for (String more : List.of("points.s2.pulse=long", "time_tags=true points.s2.pulse=long")) {
            try (Bench bench = new Bench(port, more).ready()) {
                assertThat(Stream.of(
                                bench.operate("s1", false),
                                bench.operate("s2", true),
                                bench.operate("tap", 2.5),
                                bench.operate("scaled", -300),
                                bench.operate("share", 0.5)))
                        .containsOnly("CONFIRMED");
            }
        }
        List<String> all = new ArrayList<>(frames);
        Stream.of(Apdu.Unnumbered.values()).forEach(function -> all.add(ByteBufUtil.hexDump(function.encode())));
        byte[] timed = TimeTag.append(new byte[] {2}, Instant.parse("2026-07-05T21:59:58.123Z"), ZoneOffset.UTC);
        Apdu event = new Apdu.Information(
                300, 32_767, Asdu.of(31, Asdu.SPONTANEOUS, 513, 0x010203, timed).encode());

        List<String> lines = dissect(
                all,
                "104.utype asdu.typeid asdu.causetx asdu.ioa asdu.sco.on asdu.sco.qu asdu.sco.se asdu.dco.on asdu.dco.se asdu.float asdu.scalval asdu.normval asdu.qos.se asdu.qoi");

        assertThat(lines).hasSameSizeAs(all).noneMatch(line -> line.contains("alformed"));
        assertThat(lines.stream().filter(line -> line.matches("\\d+ 6 .*")))
                .containsExactly(
                        "100 6 0 20",
                        "46 6 1 1 1",
                        "46 6 1 1 0",
                        "100 6 0 20",
                        "45 6 2 1 2 1",
                        "45 6 2 1 2 0",
                        "100 6 0 20",
                        "50 6 3 2.5 1",
                        "50 6 3 2.5 0",
                        "49 6 4 -300 1",
                        "49 6 4 -300 0",
                        "48 6 5 0.5 1",
                        "48 6 5 0.5 0",
                        "100 6 0 20",
                        "59 6 1 1 1",
                        "59 6 1 1 0",
                        "100 6 0 20",
                        "58 6 2 1 2 1",
                        "58 6 2 1 2 0",
                        "100 6 0 20",
                        "63 6 3 2.5 1",
                        "63 6 3 2.5 0",
                        "62 6 4 -300 1",
                        "62 6 4 -300 0",
                        "61 6 5 0.5 1",
                        "61 6 5 0.5 0");
        assertThat(lines.subList(all.size() - 6, all.size()).stream().map(Integer::decode))
                .containsExactly(1, 2, 4, 8, 16, 32);
        assertThat(dissect(
                        List.of(
                                ByteBufUtil.hexDump(event.encode()),
                                ByteBufUtil.hexDump(new Apdu.Supervisory(200).encode())),
                        "104.tx 104.rx asdu.addr asdu.ioa asdu.diq.dpi asdu.cp56time.dow asdu.cp56time"))
                .containsExactly("300 32767 513 66051 2 7 Jul 5, 2026 21:59:58.123000000 UTC", "200");
    }

    @ParameterizedTest
    @CsvSource({"rtu, other", "rtu_7, other_7"})
    void overTlsEachEndProvesWhoItIs(String own, String other) throws IOException, InterruptedException {
        for (String name : List.of(own, "host", "stranger")) {
            run(
                    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=%1$s -addext subjectAltName=DNS:%1$s -keyout %1$s.key -out %1$s.pem"
                            .replace("%1$s", name));
        }
        SslContext tls = SslContextBuilder.forServer(
                        folder.resolve(own + ".pem").toFile(),
                        folder.resolve(own + ".key").toFile())
                .trustManager(folder.resolve("host.pem").toFile())
                .clientAuth(ClientAuth.REQUIRE)
                .build();
        int port = station.listen(0, channel -> channel.pipeline().addLast(tls.newHandler(channel.alloc())));
        String good = "url=iec104s://127.0.0.1:" + port + " server_name=" + own + " ca_file=@/" + own
                + ".pem cert_file=@/host.pem key_file=@/host.key ";

        for (String wrong : List.of(
                "server_name=" + other, "ca_file=@/stranger.pem", "cert_file=@/stranger.pem key_file=@/stranger.key")) {
            try (Bench bench = new Bench(port, (good + wrong).replace("@", folder.toString()))) {
                String outcome = "yet";
                while (outcome.endsWith("yet")) {
                    outcome = bench.operate("s1", false);
                }
                assertThat(outcome).startsWith("NOT_SENT rtu-7: there is no connection: ");
            }
        }
        try (Bench bench = new Bench(port, good.replace("@", folder.toString())).ready()) {
            assertThat(bench.operate("s2", false)).isEqualTo("CONFIRMED");
        }
        assertThat(station.operations()).containsExactly("s2 opens");
    }

    @ParameterizedTest
    @CsvSource({
        "host=, host is missing",
        "station=, station is missing",
        "shared=true, shared cannot be true",
        "points.s1.type=, points.s1.type must be one of single",
        "points.s2.command=1, 'points.s2.command is 1, which s1 has too'",
        "points.s1.status=16777216, points.s1.status must be a whole number",
        "points.s1.selct=false, points.s1.select",
        "points.s9=4, points.s9 must be a table",
        "points.s9.type=single, points.s9 needs a status",
        "time_zone=Mars, time_zone must be",
        "url=iec104s://rtu, ca_file is missing",
        "url=iec104s://rtu ca_file=/nowhere.pem, nowhere.pem",
        "ca_file=ca.pem, ca_file is not one of its settings"
    })
    void aWrongSettingIsNamed(String setting, String complaint) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Connectors.open(Bench.settings(setting), "host-1"))
                .withMessageContaining(complaint);
    }

    @Test
    void noOtherHostConnects() {
        assertThat(Connectors.open(Bench.settings(""), "host-2")).isEmpty();
    }
}
