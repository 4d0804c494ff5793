package dev.hopmail.bench.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.hopmail.bench.workload.Timing;
import dev.hopmail.bench.workload.WorkloadFile;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadScheduleTest {
    private static LoadSchedule script(String text) {
        return new LoadSchedule(WorkloadFile.parse("w.toml", text));
    }

    @Test
    void streamsFallDueAtTheirRatesAndOnlyWhileActive() {
        LoadSchedule script = script("""
                warmup = "0s"
                duration = "20s"
                [[traffic]]
                rate = 4000
                reply = 0.25
                relay = 0.25
                [[traffic]]
                rate = 20000
                at = "5s"
                for = "2s"
                """);
        int[] counts = new int[2];
        for (int agent = 0; agent < 240; agent++) {
            for (long due = script.firstSend(agent); due != Timing.ENDLESS; due = script.sendAfter(agent, due)) {
                LoadSchedule.Send send = script.sendAt(agent, due);
                counts[send.stream()]++;
                assertThat(send.receiver()).isNotEqualTo(agent);
                assertThat(send.stream() == 0 || (due >= 5_000_000 && due < 7_000_000))
                        .isTrue();
            }
        }
        assertThat(counts[0]).isCloseTo(40_000, withinPercentage(3));
        assertThat(counts[1]).isCloseTo(40_000, withinPercentage(3));
    }

    @Test
    void zipfKeepsItsWeightsWithoutTheSender() {
        LoadSchedule script = script("[[agents]]\ncount = 4\n[[traffic]]\npick = \"zipf:1\"");
        int[] counts = new int[4];
        KeyedRandom dice = new KeyedRandom(1);
        IntStream.range(0, 190_000).forEach(_ -> counts[script.pick(0, 1, dice)]++);
        assertThat(counts[0]).isCloseTo(120_000, withinPercentage(2));
        assertThat(counts[1]).isZero();
        assertThat(counts[2]).isCloseTo(40_000, withinPercentage(2));
    }

    @Test
    void crewsAreBlocksOfTheirOwnGroup() {
        LoadSchedule script = script(
                "[[agents]]\ncount = 3\n[[agents]]\nname = \"b\"\ncount = 8\n[[traffic]]\nfrom = \"b\"\nto = \"b\"\npick = \"crew:4\"");
        KeyedRandom dice = new KeyedRandom(1);
        assertThat(IntStream.range(0, 100).map(_ -> script.pick(0, 8, dice)).distinct())
                .containsExactlyInAnyOrder(7, 9, 10);
    }

    @Test
    void agentsStartEvenlySpreadOverTheirHosts() {
        int[] hosts = script("regions = 3\n[[agents]]\nwhere = \"region:1-2\"").startingHosts();
        assertThat(Arrays.stream(hosts).boxed().collect(Collectors.groupingBy(host -> host, Collectors.counting())))
                .isEqualTo(Map.of(2, 60L, 3, 60L, 4, 60L, 5, 60L));
    }
}
