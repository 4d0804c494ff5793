package dev.hopmail.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.bench.wire.Futures;
import dev.hopmail.cli.Main;
import dev.hopmail.runtime.cluster.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the command on real processes. */
class BenchCommandTest {
    private static final String SMOKE = Path.of("..", "workloads", "smoke.toml").toString();

    private record Ran(int status, String output) {}

    @TempDir
    Path folder;

    private Ran bench(String... arguments) {
        String[] all = Stream.concat(
                        Stream.of("bench", "--work", folder.resolve("work").toString()), Stream.of(arguments))
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        CommandLine line = Main.commandLine(all).setOut(new PrintWriter(output)).setErr(new PrintWriter(output));
        return new Ran(line.execute(all), output.toString());
    }

    private String write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text).toString();
    }

    @ParameterizedTest
    @CsvSource({"0, 3", "1, 6"})
    void smokePassesAndLeavesNothingBehind(String districtSize, int depots) {
        List<ProcessHandle> before = ProcessHandle.current().children().toList();
        Path json = folder.resolve("report.json");
        Ran ran = bench(SMOKE, "--district-size", districtSize, "--json", json.toString());
        assertThat(ran.status()).as(ran.output()).isZero();

        JsonNode report = JsonMapper.shared().readTree(json);
        assertThat(report.at("/deployment/depots").asInt()).isEqualTo(depots);
        assertThat(report.at("/results/messages/checked").asInt()).isGreaterThan(1_000);
        assertThat(report.at("/results/messages/breakerOperations").asInt()).isPositive();
        assertThat(report.at("/results/events/0/recovery/count").asInt()).isPositive();
        assertThat(folder.resolve("work")).isEmptyDirectory();
        assertThat(ProcessHandle.current().children().filter(child -> !before.contains(child)))
                .isEmpty();
    }

    @Test
    void participantsShareOneRunAndABoundWithNothingToMeasureFails() throws Exception {
        String workload = write("w.toml", """
                warmup = "1s"
                duration = "6s"
                hosts = 2
                [[agents]]
                count = 20
                hop = "1s"
                breaker = 0.1
                [[traffic]]
                rate = 100
                [[event]]
                at = "1s"
                do = "partition"
                on = "host:1"
                for = "500ms"
                [[event]]
                at = "1s"
                on = "depot:leader"
                [[event]]
                at = "0s"
                do = "backup"
                [[expect]]
                drain = "1s"
                """);
        List<String> roles = List.of("server", "server", "server", "host", "host", "spare");
        // Each participant needs the ports from its own to a spare server's.
        int first = Ports.freeRange(5 * roles.size());
        String machines = write(
                "machines",
                IntStream.range(0, roles.size())
                        .mapToObj(i -> "m" + i + " 0 " + roles.get(i) + " 127.0.0.1:" + (first + 5 * i) + "\r\n")
                        .collect(Collectors.joining()));
        String cluster = folder.resolve("cluster").toString();
        assertThat(bench(workload, "--machines", machines, "--prepare", cluster).status())
                .isZero();

        List<Ran> all = Futures.all(IntStream.range(0, roles.size())
                        .mapToObj(i -> CompletableFuture.supplyAsync(
                                () -> bench(workload, "--machines", machines, "--cluster", cluster, "--index", "" + i),
                                task -> new Thread(task).start()))
                        .toList())
                .get();
        String report = all.get(3).output();
        assertThat(all).as("%s", all).extracting(Ran::status).containsOnly(1);
        assertThat(report)
                .contains("6 machines", "the backup took", "FAIL drain (all, 0 to 6 s): none", "ok   check 1")
                .containsPattern("four bare round trips: p50 \\d")
                .doesNotContain("FAIL check");
    }

    @Test
    void theOtherActionsLandAndNothingIsLost() throws IOException {
        Path json = folder.resolve("report.json");
        Ran ran = bench("--json", json.toString(), write("w.toml", """
                warmup = "1s"
                duration = "10s"
                hosts = 3
                regions = 3
                agents = [{ count = 30, hop = "2s", breaker = 0.1 }]
                traffic = [{ rate = 100, reply = 0.3 }]
                event = [
                  { do = "link", on = "all", peer = "all", delay = "1ms", jitter = "1ms", mbit = 100 },
                  { at = "0s", for = "2s", do = "drain", on = "host:0" },
                  { at = "1s", for = "1s", do = "clock", on = "region:1", skew = "10m", drift = 0.01 },
                  { at = "2s", for = "1s", do = "slow_disk", on = "servers", delay = "10ms" },
                  { at = "3s", for = "1s", do = "one_way", on = "any:1" },
                  { at = "4s", for = "1s", do = "pause", on = "busiest" },
                  { at = "6s", for = "1s", do = "blackout", on = "home:minority", disk = "old" },
                ]
                """));
        assertThat(ran.status()).as(ran.output()).isZero();
        JsonNode events = JsonMapper.shared().readTree(json).at("/results/events");
        assertThat(events.values())
                .hasSize(7)
                .allMatch(event -> !event.get("processes").isEmpty());
        assertThat(events.at("/1/drain/count").asInt()).isPositive();
    }

    /** Each stop is of one host, and lasts until its depot has noticed. The other hosts of its process must carry on. */
    @Test
    void faultsStrikeSingleHostsOfASharedProcess() throws IOException {
        Path json = folder.resolve("report.json");
        Ran ran = bench("--hosts-per-process", "6", "--json", json.toString(), write("w.toml", """
                warmup = "1s"
                duration = "14s"
                hosts = 12
                agents = [{ count = 120, hop = "5s", breaker = 0.1 }]
                traffic = [{ rate = 100, reply = 0.3 }]
                event = [
                  { at = "0s", for = "2s", do = "link", on = "host:4-7", delay = "5ms", mbit = 10 },
                  { at = "0s", for = "2s", do = "starve", on = "host:5-6", frozen = 0.3 },
                  { at = "0s", for = "2s", do = "clock", on = "host:8", skew = "10m", drift = 0.01 },
                  { at = "0s", for = "2s", do = "drain", on = "host:10-11" },
                  { at = "3s", for = "8s", do = "kill", on = "host:0" },
                  { at = "3s", for = "8s", do = "pause", on = "host:1" },
                  { at = "3s", for = "8s", do = "blackout", on = "host:7" },
                  { at = "3s", for = "8s", do = "partition", on = "host:9" },
                ]
                """));
        assertThat(ran.status()).as(ran.output()).isZero();
        assertThat(ran.output()).contains("sharing processes, up to 6 in each");
        JsonNode results = JsonMapper.shared().readTree(json).at("/results");
        assertThat(results.at("/strain/hostsDeclaredDown").asInt())
                .as(ran.output())
                .isGreaterThanOrEqualTo(4);
        assertThat(results.at("/events/3/drain/count").asInt()).isPositive();
        assertThat(results.at("/resources/serverSegmentsPerMessage").asDouble()).isPositive();
        assertThat(results.at("/goodput/series").values().stream()
                        .skip(7)
                        .limit(3)
                        .mapToInt(second -> second.get("applied").asInt())
                        .sum())
                .as("messages applied while a host of each process was stopped")
                .isPositive();
    }

    @Test
    void theOtherSelectorsLandOnGroupsOfFive() throws IOException {
        Path json = folder.resolve("report.json");
        Ran ran = bench("--group-size", "5", "--json", json.toString(), write("w.toml", """
                warmup = "1s"
                duration = "12s"
                hosts = 3
                regions = 3
                agents = [{ count = 30, hop = "1s" }]
                traffic = [{ rate = 100, relay = 0.3 }]
                event = [
                  { at = "0s", for = "2s", do = "fault", on = "host:1", count = 10 },
                  { at = "0s", for = "1s", do = "pause", on = "hop:source_depot" },
                  { at = "1s", for = "1s", do = "partition", on = "hop:dest_depot" },
                  { at = "3s", for = "1s", do = "blackout", on = "hop:source" },
                  { at = "5s", for = "1s", do = "pause", on = "home:majority" },
                  { at = "7s", for = "1s", do = "partition", on = "depot:majority" },
                  { at = "10s", for = "1s", do = "kill", on = "depot:minority", disk = "empty" },
                ]
                """));
        assertThat(ran.status()).as(ran.output()).isZero();
        assertThat(JsonMapper.shared().readTree(json).at("/results/events").values())
                .extracting(event -> event.get("processes").size())
                .containsExactly(1, 1, 1, 1, 3, 3, 2);
    }

    /** The outage is what the events must outlast. The duration only leaves a slow machine time to restart. */
    @Test
    void eventsThatAwaitAHopOrALeaderOutlastAnOutageOfEveryServer() throws IOException {
        Ran ran = bench(write("w.toml", """
                warmup = "0s"
                duration = "45s"
                hosts = 2
                agents = [{ count = 10, hop = "500ms" }]
                traffic = [{ rate = 20 }]
                event = [
                  { at = "0s", for = "7s", on = "servers" },
                  { at = "1s", for = "1s", do = "slow_disk", on = "depot:leader", delay = "1ms" },
                  { at = "1s", for = "1s", on = "hop:dest" },
                ]
                """));
        assertThat(ran.status()).as(ran.output()).isZero();
    }

    @Test
    void badInputIsRefusedBeforeAnythingStarts() throws IOException {
        Map<String, Ran> refusals = Map.of(
                "line 2: hots: unknown key", bench(write("typo.toml", "\nhots = 3")),
                "there is no workload file", bench("nowhere.toml"),
                "would stop every host on the same thread", bench(SMOKE, "--hosts-per-process", "2"),
                "would not measure a real host",
                        bench(write("lean.toml", "expect = [{ host_cores = 0.1 }]"), "--hosts-per-process", "2"),
                "must be 3 to 6", bench(SMOKE, "--group-size", "7"),
                "line 1: \"cook\" is not one of", bench(SMOKE, "--machines", write("machines", "m0 0 cook")));
        refusals.forEach((complaint, ran) -> {
            assertThat(ran.output()).contains(complaint);
            assertThat(ran.status()).isEqualTo(2);
        });
        assertThat(folder.resolve("work")).doesNotExist();
    }

    @Test
    void aFailedStartStillGivesAReport() {
        Ran ran = bench(SMOKE, "--tuning", "noSuchKey=1");
        assertThat(ran.output()).contains("Deployment", "could not start", "noSuchKey", "INCOMPLETE");
        assertThat(ran.status()).isEqualTo(2);
    }
}
