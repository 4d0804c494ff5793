package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.Broadcast;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TagsTest {
    private static final StateKey<Integer> STORMS = StateKey.of("storms", Integer.class);
    private static final AgentFilter FEEDER = AgentFilter.tagged("feeder", "12");

    public record Tag(String name, String value) {}

    public record Untag(String name) {}

    public record Storm(int level) {}

    public static final class Recloser implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.is(Tag.class)) {
                turn.tag(message.as(Tag.class).name(), message.as(Tag.class).value());
            } else if (message.is(Untag.class)) {
                turn.reply(turn.tag(message.as(Untag.class).name()).orElse("none"));
                turn.untag(message.as(Untag.class).name());
            } else {
                turn.set(STORMS, turn.get(STORMS, 0) + 1);
                turn.emit("braced", true);
            }
        }
    }

    private final TestCluster cluster = TestCluster.builder()
            .agents(Recloser.class)
            .region("north", "host-1", "host-5")
            .start();

    @BeforeEach
    void createThree() {
        cluster.create("a", Recloser.class, "host-1", new Tag("feeder", "12"));
        cluster.create("b", Recloser.class, "host-3", new Tag("feeder", "12"));
        cluster.create("c", Recloser.class, "host-5", new Tag("feeder", "120"));
    }

    private List<Integer> storms() {
        return cluster.find(AgentFilter.all()).stream()
                .map(agent -> cluster.get(agent, STORMS).orElse(0))
                .toList();
    }

    private static void assertRefused(Problem problem, String words, Runnable call) {
        assertThatThrownBy(call::run)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        HopmailException.class,
                        refusal -> assertThat(refusal.problem()).isEqualTo(problem));
    }

    @Test
    void anAgentMustMeetEveryCondition() {
        cluster.send("b", new Tag("crew", "Île \"2\"=b"));

        assertThat(cluster.find(FEEDER)).containsExactly("a", "b");
        assertThat(cluster.find(FEEDER.withTags(List.of("crew=Île \"2\"=b")))).containsExactly("b");
        assertThat(cluster.find(FEEDER.inRegion("north"))).containsExactly("a");
        assertThat(cluster.find(AgentFilter.all().inRegion("north"))).containsExactly("a", "c");
        assertThat(cluster.find(FEEDER.onHost("host-3").ofType("Recloser"))).containsExactly("b");
        assertThat(cluster.find(FEEDER.withPrefix("c"))).isEmpty();
    }

    @Test
    void aTagOutlastsMovesAndCrashesUntilItIsChangedOrRemoved() {
        cluster.move("b", "host-6");
        cluster.crash("host-1");
        assertThat(cluster.find(FEEDER)).containsExactly("a", "b");

        assertThat(cluster.ask("a", new Untag("feeder"), String.class)).isEqualTo("12");
        cluster.send("c", new Tag("feeder", "12"));
        assertThat(cluster.find(FEEDER)).containsExactly("b", "c");
    }

    @Test
    void aRepeatReachesNobodyMore() {
        Broadcast first = cluster.broadcast("storm-7", FEEDER, new Storm(2));
        cluster.send("c", new Tag("feeder", "12"));

        assertThat(first).isEqualTo(new Broadcast("storm-7", 2, 2, 0, true, List.of()));
        assertThat(cluster.broadcast("storm-7", FEEDER, new Storm(2))).isEqualTo(first);
        assertRefused(Problem.CONFLICT, "new id", () -> cluster.broadcast("storm-7", FEEDER, new Storm(3)));
        assertRefused(Problem.CONFLICT, "new id", () -> cluster.broadcast("storm-7", AgentFilter.all(), new Storm(2)));
        assertThat(storms()).containsExactly(1, 1, 0);
    }

    @Test
    void historySaysWhoseBroadcastLedToARecord() {
        cluster.broadcast("storm-7", FEEDER.withPrefix("a"), new Storm(2));

        assertThat(cluster.feed(FeedQuery.of("emits")))
                .singleElement()
                .extracting(FeedRecord::cause)
                .asString()
                .contains("broadcast/storm-7/", "a broadcast by @ops");
    }

    @Test
    void anIdStaysUsedAfterItsCountsAreForgotten() {
        cluster.broadcast("storm-7", FEEDER, new Storm(2));
        cluster.skip(Duration.ofDays(1));

        assertRefused(Problem.TOO_OLD, "over a day ago", () -> cluster.broadcast("storm-7", FEEDER, new Storm(2)));
        assertThat(storms()).containsExactly(1, 1, 0);
    }

    @Test
    void aBroadcastToAllLeavesOutTheAgentsOfOtherBroadcasts() {
        assertThat(cluster.broadcast("nobody", FEEDER.withPrefix("z"), new Storm(1)))
                .isEqualTo(new Broadcast("nobody", 0, 0, 0, true, List.of()));
        assertThat(cluster.broadcast("all", AgentFilter.all(), new byte[Limits.BROADCAST_BYTES]))
                .isEqualTo(new Broadcast("all", 3, 3, 0, true, List.of()));
        assertThat(storms()).containsExactly(1, 1, 1);
    }

    @Test
    void badInputIsRefusedWithItsCause() {
        assertRefused(Problem.INVALID, "id must be", () -> cluster.broadcast("a/b", FEEDER, new Storm(1)));
        assertRefused(
                Problem.INVALID, "limit", () -> cluster.broadcast("x", FEEDER, new byte[Limits.BROADCAST_BYTES + 1]));
        assertThatThrownBy(() -> FEEDER.withTag("feeder", "13")).hasMessageContaining("one value");
        assertThatThrownBy(() -> FEEDER.withTags(List.of("crew"))).hasMessageContaining("NAME=VALUE");
        assertThatThrownBy(() -> FEEDER.inRegion("")).hasMessageContaining("region");
        assertThatThrownBy(() -> cluster.send("a", new Tag("feeder", ""))).hasMessageContaining("tag feeder must");
    }
}
