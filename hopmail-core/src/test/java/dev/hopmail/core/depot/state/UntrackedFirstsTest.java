package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.depot.leader.host.Deliveries;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Agents as 0.3.0 left them: with their first message waiting, and no note of that. */
class UntrackedFirstsTest {
    private static final long BIRTH = 1_000_000_000;
    private static final long HOUR = 3_600_000_000L;

    private static Resident afterArrivalAndTimer(String creator) {
        Newborn newborn = creator.startsWith("@")
                ? new Newborn("crew", "Type", "host-0", creator, Payload.EMPTY, List.of())
                : new Newborn("crew", "Type", "host-0", creator, null, List.of(letter(creator, BIRTH - 5)));
        Resident agent = new DepotState().add(AgentImage.of(newborn, BIRTH));
        agent.turns = 2;
        agent.mailbox().add(letter("other", BIRTH + HOUR));
        return agent;
    }

    private static Entry.Letter letter(String sender, long micros) {
        return new Entry.Letter(sender, micros, micros, Payload.EMPTY, null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"@admin", "parent"})
    void nothingPassesItThoughATimerHasFired(String creator) {
        assertThat(Deliveries.mayReorder(afterArrivalAndTimer(creator))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"@admin", "parent"})
    void laterMailMayBePassedAlsoAfterAMove(String creator) {
        Resident agent = afterArrivalAndTimer(creator);
        agent.consume(new Input(Input.Kind.ENTRY, creator, 0));

        assertThat(Deliveries.mayReorder(agent)).isTrue();
        assertThat(Deliveries.mayReorder(new DepotState().add(agent.frozenImage())))
                .isTrue();
    }
}
