package dev.hopmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.verify.evidence.Evidence;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyCommandTest {
    private final StringWriter printed = new StringWriter();

    private int hopmail(String... args) {
        printed.getBuffer().setLength(0);
        PrintWriter out = new PrintWriter(printed, true);
        return Main.commandLine(args).setOut(out).setErr(out).execute(args);
    }

    @Test
    void realProcessesKeepEveryPromiseAndASpoiledRecordDoesNot(@TempDir Path folder) throws IOException {
        int status = hopmail(
                "verify",
                "--seed=1",
                "--district-size=0",
                "--faults=POWER_CUT",
                "--duration=20s",
                "--rate=40",
                "--keep=" + folder);
        assertThat(status).as(printed.toString()).isZero();

        Path file;
        try (Stream<Path> runs = Files.list(folder)) {
            file = runs.findAny().orElseThrow().resolve("evidence.json");
        }
        Evidence evidence = Evidence.read(file);
        evidence.histories().values().iterator().next().remove(1);
        evidence.write(file);
        assertThat(hopmail("verify", "--evidence=" + file)).isEqualTo(1);
        assertThat(printed.toString()).containsPattern("Turns are whole +BROKEN");
    }

    /** Each of the first three jumps of this seed puts a host's clock ahead by 44 minutes or more. */
    @Test
    void timersSetOnAHostWhoseClockRanAheadFireWithNoHelp(@TempDir Path folder) {
        int status = hopmail(
                "verify",
                "--seed=229",
                "--district-size=0",
                "--faults=CLOCK_JUMP",
                "--duration=15s",
                "--rate=60",
                "--keep=" + folder);
        assertThat(status).as(printed.toString()).isZero();
        assertThat(printed.toString())
                .containsPattern("the clock of host-\\d jumps by \\+\\d{4} s")
                .containsPattern("Timers fire once +HOLDS");
    }

    @Test
    void aRunningClusterNeedsAllItsOptions() {
        assertThat(hopmail("verify", "--seeds=127.0.0.1:1")).isEqualTo(2);
        assertThat(printed.toString()).contains("--admin", "--devices");
    }
}
