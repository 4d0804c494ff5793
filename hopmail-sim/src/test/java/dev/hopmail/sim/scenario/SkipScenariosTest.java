package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Diagnosis;
import dev.hopmail.client.Failure;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.AuditEntry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator finds out why an agent is stuck, and frees it. */
class SkipScenariosTest {
    private final Rig rig = new Rig();
    private boolean fixed;

    @BeforeEach
    void createAnAgentThatFails() {
        Rig.Reaction fail = (_, _) -> {
            if (!fixed) {
                throw new IllegalStateException("cannot read this", new ArithmeticException("the root"));
            }
        };
        rig.on("bad 1", fail);
        rig.on("bad 2", fail);
        rig.on("timer poll", fail);
        rig.on("arm", (turn, _) -> turn.setTimer("poll", Duration.ofSeconds(1)));
        rig.create("a", "host-1");
    }

    private Diagnosis diagnose() {
        return rig.await(rig.client.diagnose("a"));
    }

    private Failure awaitFailure() {
        rig.until(() -> diagnose().failure() != null);
        return diagnose().failure();
    }

    private Problem refusal(CompletableFuture<?> call) {
        return rig.await(
                call.handle((_, thrown) -> thrown == null ? null : ((HopmailException) thrown.getCause()).problem()));
    }

    @Test
    void aRepeatedSkipLeavesTheNextFailingMessageAlone() {
        rig.send("a", "bad 1");
        rig.send("a", "bad 2");
        Failure first = awaitFailure();
        assertThat(first.content()).isEqualTo(Payload.of("bad 1"));
        assertThat(first.error())
                .contains(
                        "cannot read this",
                        "\tat " + getClass().getName(),
                        "Caused by: java.lang.ArithmeticException: the root");
        assertThat(rig.inspect("a").problem()).endsWith("cannot read this");

        rig.await(rig.client.skip("a", first.id()));
        Failure second = awaitFailure();
        rig.await(rig.newClient().skip("a", first.id()));
        assertThat(refusal(rig.client.skip("a", ""))).isEqualTo(Problem.CONFLICT);

        assertThat(second.content()).isEqualTo(Payload.of("bad 2"));
        assertThat(diagnose().failure()).isEqualTo(second);
        assertThat(rig.await(rig.client.audit()))
                .filteredOn(entry -> entry.action().equals("skip"))
                .extracting(AuditEntry::detail)
                .containsExactly(first.id() + ": a message from @ops/test, String");
    }

    @Test
    void aLaterFiringOfTheSameTimerIsAnotherFailure() {
        rig.send("a", "arm");
        Failure first = awaitFailure();
        assertThat(diagnose().timers()).extracting(Diagnosis.PendingTimer::name).containsExactly("poll");
        rig.await(rig.client.skip("a", first.id()));
        rig.send("a", "arm");
        Failure second = awaitFailure();

        rig.await(rig.client.skip("a", first.id()));

        assertThat(diagnose().failure()).isEqualTo(second).isNotEqualTo(first);
        assertThat(refusal(rig.client.resend("a", first.id()))).isEqualTo(Problem.CONFLICT);
    }

    @Test
    void aSkippedMessageSaysSoTravelsWithItsAgentAndIsSentAgainOnce() {
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        rig.await(rig.client.post(lane, 1, Payload.of("bad 1"), null));
        String id = awaitFailure().id();
        rig.await(rig.client.skip("a", id));
        assertThat(refusal(rig.client.awaitReply(lane, 1))).isEqualTo(Problem.SKIPPED);

        rig.move("a", "host-5");
        assertThat(rig.await(rig.client.failure("a", id)).content()).isEqualTo(Payload.of("bad 1"));
        fixed = true;
        rig.await(rig.client.resend("a", id));
        rig.await(rig.newClient().resend("a", id));

        assertThat(rig.awaitDiary("a", 1)).containsExactly("bad 1");
        assertThat(rig.await(rig.client.awaitReply(lane, 1))).isEmpty();
        assertThat(diagnose().skipped()).singleElement().matches(skipped -> !skipped.resendable());
    }

    @Test
    void onlyTheLatestSkipsAreKept() {
        for (int i = 0; i <= Limits.SKIPPED_MESSAGES; i++) {
            rig.send("a", i == 0 ? "bad 1" : "bad 2");
            rig.await(rig.client.skip("a", awaitFailure().id()));
        }
        assertThat(diagnose().skipped())
                .hasSize(Limits.SKIPPED_MESSAGES)
                .allMatch(
                        skipped -> Payload.of("bad 2").equals(skipped.failure().content()));
    }

    @Test
    void aRetryTellsWhetherTheFailedTurnPassed() {
        assertThat(refusal(rig.client.retry("a"))).isEqualTo(Problem.CONFLICT);
        rig.send("a", "bad 1");
        awaitFailure();
        assertThat(refusal(rig.client.retry("a"))).isEqualTo(Problem.CONFLICT);

        fixed = true;
        rig.await(rig.client.retry("a"));

        assertThat(rig.diary("a")).containsExactly("bad 1");
    }

    @Test
    void aLateCopyOfARefusedOrderIsRefusedToo() {
        var retry = new AgentRequest.ToAgent("a", 0, new AgentRequest.Command(AgentRequest.Verb.RETRY, "", 7, 0));
        assertThat(refusal(rig.client.call(rig.home(), retry))).isEqualTo(Problem.CONFLICT);
        rig.await(rig.client.pause("a"));

        assertThat(refusal(rig.client.call(rig.home(), retry))).isEqualTo(Problem.CONFLICT);
        assertThat(rig.inspect("a").phase()).isEqualTo(AgentInfo.Phase.PAUSED);
    }
}
