package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.client.Cause;
import dev.hopmail.client.FeedQuery;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

    public record Lockout(String feeder) {}

    /** Goes through every kind of turn on its way to a command. */
    public static final class Crew implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.as(Lockout.class).feeder().equals("explained")) {
                turn.because("a lockout");
            }
            turn.setTimer("wait", Duration.ofSeconds(5));
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            turn.hop("nowhere");
        }

        @Override
        public void onHopFailed(Turn turn, HopFailure failure) {
            turn.create(turn.self(), "Crew", "host-1", "taken");
        }

        @Override
        public void onUndeliverable(Turn turn, Undeliverable mail) {
            turn.hop("host-5");
        }

        @Override
        public void onArrival(Turn turn, Arrival arrival) {
            if (turn.host().equals("host-5")) {
                turn.read(DeviceRead.at(turn.host(), "gear", "s1"));
            } else {
                turn.emit("arrivals", turn.host());
            }
        }

        @Override
        public void onReading(Turn turn, DeviceReading reading) {
            turn.effect(Effect.at(turn.host(), "gear", "s1", "open"));
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            turn.emit("outages", new Lockout("f12"));
            turn.retire();
        }
    }

    public static final class Heart implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.because("started");
            onTimer(turn, null);
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            turn.emit("beats", 1);
            turn.setTimer("beat", Duration.ofMillis(300));
        }
    }

    public static final class Quoter implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.because(message.as(String.class));
            turn.effect(Effect.at(turn.host(), "gear", "s1", "open"));
        }
    }

    private final FakeDevice gear = FakeDevice.storingIds();
    private final TestCluster cluster = TestCluster.builder()
            .agents(Crew.class, Heart.class, Quoter.class)
            .connector("gear", gear)
            .start();

    private FeedRecord switching(String feeder, String traceparent) {
        gear.setValue("s1", 230);
        cluster.create("crew", Crew.class, "host-1");
        Lane lane = cluster.await(cluster.client().openLane("ops/scada", "crew"));
        cluster.await(cluster.client().post(lane, 1, Payload.of(new Lockout(feeder)), traceparent));
        cluster.settle();
        cluster.move("crew", "host-3");
        cluster.advance(Duration.ofSeconds(40));
        return cluster.feed(FeedQuery.of("commands").device("s1")).getFirst();
    }

    @Test
    void aCauseAndItsTraceFollowEveryKindOfTurnAndOutliveTheAgent() {
        FeedRecord command = switching("explained", TRACE);

        assertThat(command.cause().steps())
                .map(Cause.Step::input)
                .containsExactly(
                        "Lockout from @ops/scada",
                        "the timer wait",
                        "a failed hop to nowhere",
                        "mail returned from crew",
                        "its arrival (hopped)",
                        "the reading Integer of s1");
        assertThat(command.cause().steps().getFirst().reason()).isEqualTo("a lockout");
        assertThat(gear.actions()).map(Connector.Command::traceparent).containsExactly(TRACE);
        assertThat(cluster.feed(FeedQuery.of("emits").topic("outages"))
                        .getFirst()
                        .cause()
                        .traceparent())
                .isEqualTo(TRACE);
        assertThat(cluster.emitted("outages", Lockout.class)).containsExactly(new Lockout("f12"));
        assertThat(cluster.feed(FeedQuery.of("agents").agent("crew")))
                .map(FeedRecord::topic)
                .containsExactly("created", "returned", "retired");
        assertThat(cluster.feed(FeedQuery.of("emits").topic("arrivals")))
                .hasSize(2)
                .allMatch(arrival -> arrival.cause() == null);
    }

    @Test
    void aCommandWithNoCauseStillNamesItsInput() {
        FeedRecord command = switching("plain", null);

        assertThat(command.cause()).isNull();
        assertThat(command.detail("input")).isEqualTo("the reading Integer 230 of s1");
        assertThat(command.detail("id")).isEqualTo(gear.actions().getFirst().id());
        assertThat(command.as(String.class)).isEqualTo("open");
    }

    @Test
    void aHeartbeatCarriesACauseForOnly64Steps() {
        cluster.create("heart", Heart.class, "host-1", "go");
        cluster.advance(Duration.ofSeconds(25));

        List<FeedRecord> beats = cluster.feed(FeedQuery.of("emits").limit(7));

        assertThat(beats.get(63).cause().steps())
                .map(Cause.Step::number)
                .hasSize(12)
                .startsWith(1L, 54L)
                .endsWith(64L);
        assertThat(beats.subList(64, beats.size())).isNotEmpty().allMatch(beat -> beat.cause() == null);
    }

    @Test
    void noTextOfAReasonStopsItsCommand() {
        cluster.create("quoter", Quoter.class);
        List.of("", "two\nlines\tand a tab", "x" + "😀".repeat(200)).forEach(text -> cluster.send("quoter", text));
        cluster.advance(Duration.ofSeconds(1));

        assertThat(gear.actions()).hasSize(3);
        assertThat(cluster.feed(FeedQuery.of("commands").topic("recorded")))
                .map(command -> command.cause().steps().getFirst().reason())
                .containsExactly("no reason given", "two lines and a tab", "x" + "😀".repeat(99) + "…");
    }

    @Test
    void aClientCannotForgeSteps() {
        cluster.create("crew", Crew.class);
        Lane lane = cluster.await(cluster.client().openLane("ops/scada", "crew"));

        Receipt receipt = cluster.await(cluster.client()
                .post(lane, 1, Payload.of(new Lockout("f")), "\n1\t1\tboss\tan order\t")
                .exceptionally(Receipt::of));

        assertThat(receipt.problem()).isEqualTo(Problem.INVALID);
    }
}
