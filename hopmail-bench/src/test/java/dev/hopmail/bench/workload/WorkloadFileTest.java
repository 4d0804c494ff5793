package dev.hopmail.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.codec.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
    private static Workload parse(String text) {
        return WorkloadFile.parse("w.toml", text);
    }

    @Test
    void anEmptyFileHasTheDefaults() {
        Workload workload = parse("");
        assertThat(workload.regions()).containsExactly(6);
        assertThat(workload.agents()).isEqualTo(240);
        assertThat(workload.duration()).isEqualTo(30_000_000);
        assertThat(workload.traffic().getFirst().name()).isEqualTo("traffic0");
        assertThat(workload.messagesDue()).isEqualTo(480 * 35);
    }

    @Test
    void everyShippedWorkloadIsValidAndSurvivesTheCodec() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("..", "workloads"))) {
            assertThat(files.filter(file -> file.toString().endsWith(".toml")).map(WorkloadFile::read))
                    .hasSizeGreaterThanOrEqualTo(9)
                    .allSatisfy(workload -> assertThat(Codec.of(Workload.class)
                                    .decode(Codec.of(Workload.class).encode(workload)))
                            .isEqualTo(workload));
        }
    }

    @Test
    void filesAsPeopleSaveThemWork() {
        Workload workload = parse(
                "\uFEFF# Zürich\r\n  hosts = 7  \r\nregions = 3\r\n[[agents]]\r\nname = \"équipe\"\r\nhop = \" 2s \"\r\n");
        assertThat(workload.regions()).containsExactly(3, 2, 2);
        assertThat(workload.groups().getFirst().name()).isEqualTo("équipe");
        assertThat(workload.groups().getFirst().hop()).isEqualTo(2_000_000);
    }

    @Test
    void aPayloadOfAMebibyteHasRoomForItsHeader() {
        assertThat(parse("[[traffic]]\npayload = \"1MiB\"")
                        .traffic()
                        .getFirst()
                        .payload()
                        .largest())
                .isEqualTo(1 << 20);
    }

    @Test
    void theOrderOfAMixDoesNotMatter() {
        assertThat(parse("[[agents]]\nstate = { 1MiB = 1, 4KiB = 3 }"))
                .isEqualTo(parse("[[agents]]\nstate = { 4KiB = 75, 1024KiB = 25 }"));
    }

    @Test
    void aBurstIsActiveOnlyInItsWindows() {
        Timing timing = parse("[[traffic]]\nat = \"2s\"\nfor = \"1s\"\nevery = \"3s\"\ntimes = 2")
                .traffic()
                .getFirst()
                .timing();
        assertThat(LongStream.range(0, 12).filter(second -> timing.activeAt(second * 1_000_000)))
                .containsExactly(2L, 5L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            hots = 3                                        | line 1: hots: unknown key
            seed = 1;hosts =                                | line 2
            warmup = 5                                      | must be a string
            warmup = "5 seconds"                            | is not a time
            duration = "0s"                                 | longer than zero
            regions = [2, 2]                                | add up to 4
            [agents];count = 3                              | double brackets
            [[agents]];;where = "host:6"                    | line 3: [[agents]] where: "host:6" must name hosts from 0 to 5
            [[agents]];where = "busiest"                    | must be an all, host: or region:
            [[agents]];state = "1GiB"                       | the limit is
            [[agents]];state = { 4KiB = 0 }                 | weight above 0
            [[agents]];local = nan                          | must be from
            [[agents]];[[agents]]                           | already the name
            [[traffic]];to = "nobody"                       | no group is named
            [[traffic]];pick = "crew:7"                     | do not divide
            [[traffic]];reply = 0.5;relay = 0.5             | less than 1
            [[traffic]];from = "external:2";reply = 0.1     | must be 0
            [[event]];do = "explode"                        | not one of kill
            [[event]];on = "hop:middle"                     | is no selector
            [[event]];at = "30s"                            | never happen
            [[event]];at = "1s";every = "2s"                | shorter for
            [[event]];at = "1s";for = "1s";every = "9s";times = 5 | only 4 fit
            [[event]];delay = "1ms"                         | no effect on kill
            [[event]];do = "drain";on = "servers"           | needs hosts
            [[expect]];of = "x"                             | no group or stream
            """)
    void badFilesGetTheLineAndTheCause(String text, String complaint) {
        assertThatThrownBy(() -> parse(text.replace(';', '\n')))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith("w.toml line ")
                .hasMessageContaining(complaint);
    }
}
