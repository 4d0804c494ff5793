package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FindingHostsTest {
    private static final StateKey<String> DIARY = StateKey.of("diary", String.class);

    private final TestCluster cluster = TestCluster.builder()
            .agents(Finder.class, Careless.class)
            .hosts("mill", "school", "quarry", "bridge", "yard")
            .region("north", "mill", "school", "yard")
            .region("south", "quarry", "bridge")
            .labels("mill", "substation", "feeder=F1")
            .labels("school", "substation", "feeder=F2")
            .labels("quarry", "substation", "feeder=F1")
            .devices("mill", "s1", "battery")
            .devices("quarry", "s3", "battery")
            .start();

    public static final class Finder implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.is(HostFilter.class)) {
                turn.reply(String.join(" ", turn.hosts(message.as(HostFilter.class))));
            } else if (message.is(Integer.class)) {
                for (int i = 0; i < message.as(Integer.class); i++) {
                    write(turn, turn.hostOf("s" + i).orElse(""));
                }
                turn.reply(turn.get(DIARY, ""));
            } else {
                turn.reply(turn.hostOf(message.as(String.class)).orElse("nowhere"));
            }
        }
    }

    public static final class Careless implements Agent {
        @Override
        public void onArrival(Turn turn, Arrival arrival) {
            String host = find(turn, "s1");
            if (!host.isEmpty()) {
                write(turn, host);
                turn.setTimer("again", Duration.ofSeconds(1));
            }
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            write(turn, " then " + find(turn, "s3"));
        }

        @Override
        public void onMessage(Turn turn, Message message) {}

        private static String find(Turn turn, String device) {
            try {
                return turn.hostOf(device).orElseThrow();
            } catch (Throwable everything) {
                return "";
            }
        }
    }

    private static void write(Turn turn, String text) {
        turn.set(DIARY, turn.get(DIARY, "") + text);
    }

    @Test
    void listsHostsByRegionLabelAndDeviceWhetherTheyAreUpOrNot() {
        cluster.create("f", Finder.class, "yard");
        cluster.crash("quarry");
        HostFilter all = HostFilter.all();

        assertThat(List.of(
                        all,
                        all.inRegion("north"),
                        all.withLabel("substation"),
                        all.withLabel("substation").withLabel("feeder=F1"),
                        all.inRegion("north").withLabel("feeder=F1"),
                        all.withDevice("battery").inRegion("south"),
                        all.withLabel("depot")))
                .map(filter -> cluster.ask("f", filter, String.class))
                .containsExactly(
                        "bridge mill quarry school yard",
                        "mill school yard",
                        "mill quarry school",
                        "mill quarry",
                        "mill",
                        "quarry",
                        "");
    }

    @Test
    void findsADevicesHostAndNeverGuessesBetweenTwo() {
        cluster.create("f", Finder.class, "yard");

        assertThat(cluster.ask("f", "s3", String.class)).isEqualTo("quarry");
        assertThat(cluster.ask("f", "s9", String.class)).isEqualTo("nowhere");
        assertThatThrownBy(() -> cluster.send("f", "battery"))
                .hasStackTraceContaining("reported by mill, quarry, and assigned to no host");
    }

    @Test
    void aTurnThatWritesBetweenItsQuestionsCountsOnce() {
        cluster.create("f", Finder.class, "yard");

        assertThat(cluster.ask("f", Limits.HOST_FILTERS, String.class)).isEqualTo("millquarry");
        assertThat(cluster.inspect("f").turns()).isEqualTo(2);
        assertThatThrownBy(() -> cluster.ask("f", Limits.HOST_FILTERS + 1, String.class))
                .hasStackTraceContaining("a turn's lists of hosts");
    }

    @Test
    void aHandlerThatCatchesEverythingStillGetsItsAnswer() {
        cluster.create("c", Careless.class, "yard");
        cluster.advance(Duration.ofSeconds(2));

        assertThat(cluster.get("c", DIARY)).contains("mill then quarry");
    }
}
