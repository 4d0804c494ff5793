package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.core.call.Counter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A failure leaves a sign for operators, whatever its agent does about it. */
class FailureEventsTest {
    private final Rig rig = new Rig();

    private List<String> eventsOf(String agent) {
        return rig.await(rig.client.events()).stream()
                .filter(event -> event.subject().equals(agent))
                .map(event -> event.kind() + ": " + event.text())
                .toList();
    }

    @Test
    void aRefusedCommandIsShownThoughItsAgentHasRetired() {
        rig.create("crew", "host-1");
        rig.on("finish", (turn, _) -> {
            turn.effect(Effect.of("breaker", "sound", "open"));
            turn.effect(Effect.of("relays", "switch-7", "open").at("host-5"));
            turn.retire();
        });
        rig.send("crew", "finish");
        rig.runSeconds(30);

        assertThat(eventsOf("crew"))
                .singleElement()
                .asString()
                .startsWith("effect-failed: ")
                .contains("switch-7", "refused");
        assertThat(rig.count(Counter.EFFECTS_CONFIRMED)).isOne();
        assertThat(rig.count(Counter.EFFECTS_REFUSED)).isOne();
    }

    @Test
    void returnedMailAndFailedHopsAreShown() {
        rig.create("crew", "host-1");
        rig.create("gone", "host-3");
        rig.await(rig.client.retire("gone"));
        rig.on("go", (turn, _) -> {
            turn.send("gone", "hello");
            turn.hop("no-such-host");
        });
        rig.send("crew", "go");
        rig.awaitDiary("crew", 3);

        assertThat(eventsOf("crew"))
                .containsExactlyInAnyOrder(
                        "mail-returned: its message to gone came back: it has retired",
                        "hop-failed: its hop to no-such-host failed: no host has that name");
    }
}
