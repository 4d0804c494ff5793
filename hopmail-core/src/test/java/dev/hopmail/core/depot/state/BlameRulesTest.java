package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.backup.Offline;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored log of level 5 or 6 replays as it ran: a host's second death during one input pauses the agent. */
class BlameRulesTest {
    private final Rules rules = new Rules(Offline.context(1, SpillDisk.NONE));
    private final Resident agent =
            rules.state.add(AgentImage.of(new Newborn("agent", "Type", "host-0", "@admin", null, List.of()), 1));

    @BeforeEach
    void attach() {
        rules.state.attach(agent);
    }

    private Input letterFrom(String sender) {
        agent.mailbox().add(new Entry.Letter(sender, 1, 0, Payload.EMPTY, null));
        return new Input(Input.Kind.ENTRY, sender, 1);
    }

    private void hostDiesDuring(Input input) {
        agent.health = agent.health.afterStarting(input);
        BlameRules.hostLost(rules, agent, 0);
    }

    private void passes(Input input) {
        agent.consume(input);
        BlameRules.turnPassed(rules, agent, input);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void anInputStaysSuspectedWhileAnotherPasses(int format) {
        rules.format = format;
        Input killer = letterFrom("killer");
        Input other = letterFrom("other");
        hostDiesDuring(killer);
        hostDiesDuring(other);
        passes(other);
        assertThat(agent.health.isPaused()).isFalse();

        hostDiesDuring(killer);

        assertThat(agent.health.paused()).contains("its host died 2 times", killer.describe());
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void anInputThatHasPassedIsCleared(int format) {
        rules.format = format;
        Input first = letterFrom("first");
        Input second = letterFrom("second");
        hostDiesDuring(first);
        passes(first);

        hostDiesDuring(second);

        assertThat(agent.health.isPaused()).isFalse();
        assertThat(agent.health.suspects()).containsExactly(second);
    }
}
