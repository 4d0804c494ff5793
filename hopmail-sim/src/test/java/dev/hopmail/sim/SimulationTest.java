package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.sim.check.Violation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    @Test
    void threeHundredSeedsKeepEveryPromiseAndReachTheRarePaths() {
        Tally tally = new Tally();
        int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
        new Seeds(1, 300).run(threads, seed -> new Simulation(seed).run(), report -> {
            tally.add(report);
            return report.passed();
        });

        assertThat(tally.failures()).map(Report::describe).isEmpty();
        assertThat(tally.seeds()).isEqualTo(300);
        assertThat(tally.paths())
                .containsKeys(
                        "MESSAGES_DOUBTED",
                        "MESSAGES_EXPRESS",
                        "MESSAGES_EXPRESS_LOGGED",
                        "MESSAGES_PREVIEWED",
                        "MESSAGES_DUPLICATE",
                        "LANES_FORGOTTEN",
                        "POINTERS_FOLLOWED",
                        "POINTERS_EXPIRED",
                        "TURNS_FENCED",
                        "TAIL_PIECES",
                        "ADDRESS_PAGES",
                        "RELAY_FRAMES_PASSED",
                        "RELAY_FALLBACKS",
                        "a cut has a mailbox with a tail",
                        "a lane has omitted slots",
                        "a tail lies in several depots",
                        "a reader was told GAP",
                        "a reader was told WENT_BACK",
                        "arrival DIVERTED",
                        "arrival DRAINED",
                        "arrival RECOVERED",
                        "a hold was in force",
                        "a hold was pending",
                        "effect EXPIRED",
                        "effect UNKNOWN",
                        "mail returned",
                        "mail recalled",
                        "mailbox purged",
                        "asked to stay",
                        "client told OVERLOADED",
                        "client told FENCED",
                        "client told NUMBER_REUSED",
                        "old disk",
                        "empty disk",
                        "damaged disk",
                        "a damaged spill file rebuilds a server",
                        "members that have spilled differently are compared",
                        "MESSAGES_REJECTED",
                        "client told REJECTED",
                        "a hook hears of a failure",
                        "a process went back a release",
                        "a link to a process that is too old ends",
                        "an upgrade was finalised",
                        "a server was suspended",
                        "server added",
                        "server replaced");
    }

    @Test
    void aSeedRepeatsExactly() {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();
        Report report = new Simulation(7).tracing(first::add).run();
        new Simulation(7).tracing(second::add).run();

        assertThat(first).hasSizeGreaterThan(1_000);
        assertThat(first.equals(second)).as("the traces are equal").isTrue();
        assertThat(new Simulation(7).run()).isEqualTo(report);
        assertThat(new Simulation(8).run().fingerprint()).isNotEqualTo(report.fingerprint());
    }

    /** Identity hashes and the order of {@code Set.of} differ from one JVM to the next. */
    @Test
    void seedsRepeatInAnotherProcess() throws IOException, InterruptedException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        Process other = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Fingerprints.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String here = Fingerprints.ofSomeSeeds();

        assertThat(other.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo(here);
        assertThat(other.waitFor()).isZero();
    }

    static final class Fingerprints {
        public static void main(String[] args) {
            System.out.println(ofSomeSeeds());
        }

        static String ofSomeSeeds() {
            return LongStream.rangeClosed(1, 8)
                    .mapToObj(
                            seed -> Long.toHexString(new Simulation(seed).run().fingerprint()))
                    .collect(Collectors.joining(" "));
        }

        private Fingerprints() {}
    }

    @Test
    void aFailureNamesItsCheckerAndHowToReplayIt() {
        Report report = new Report(42, new Violation("SenderOrder", "out of order"), 0, 0, new TreeMap<>());
        assertThat(report.describe()).contains("SenderOrder", "./hopmail sim --seeds 42 --trace");
    }

    @Test
    void rangesAreReadOrRefusedWithTheCause() {
        assertThat(Seeds.parse(" 3 - 9 ")).isEqualTo(new Seeds(3, 9));
        assertThat(Seeds.parse("7")).isEqualTo(new Seeds(7, 7));
        assertThatThrownBy(() -> Seeds.parse("9-3")).hasMessageContaining("ends before it starts");
        assertThatThrownBy(() -> Seeds.parse("many")).hasMessageContaining("such as 1-500");
    }

    @Test
    void aHostsLinksAndFramesDoNotGrowWithTheFleet() {
        FleetRun.Figures small = FleetRun.run(60, 2, 20, 1);
        FleetRun.Figures large = FleetRun.run(600, 2, 200, 1);

        assertThat(large.mostLinksOfAHost()).isEqualTo(small.mostLinksOfAHost());
        assertThat(large.framesPerHost()).isPositive().isLessThan(1.2 * small.framesPerHost());
    }
}
