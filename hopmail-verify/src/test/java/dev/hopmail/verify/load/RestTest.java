package dev.hopmail.verify.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestTest {
    private final ArrayDeque<Integer> backlogs = new ArrayDeque<>();

    @Test
    void agentsThatRestInTimeAreWaitedForOnce() {
        assertThat(outlast(0, 0)).isEqualTo(Map.of("hot", "", "calm", ""));
        assertThat(backlogs).hasSize(1);
    }

    @Test
    void aSlowAgentFinishesBeforeItsHistoryIsReadAndStillFailsTheRun() {
        Map<String, String> endings = outlast(900, 400, 0);

        assertThat(backlogs).isEmpty();
        assertThat(endings.get("hot")).contains("slow", "mailbox 900");
        assertThat(endings.get("calm")).isEmpty();
    }

    @Test
    void aStuckAgentIsGivenUp() {
        assertThat(outlast(900, 400, 400, 0).get("hot")).isEqualTo("mailbox 400");
        assertThat(backlogs).hasSize(1);
    }

    private Map<String, String> outlast(Integer... afterEachWait) {
        backlogs.addAll(List.of(afterEachWait));
        return Rest.outlast(() -> {
            int backlog = backlogs.remove();
            return new Rest(Map.of("hot", backlog == 0 ? "" : "mailbox " + backlog, "calm", ""), backlog);
        });
    }
}
