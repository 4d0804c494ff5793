package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeDeskTest {
    private static final int HOSTS = 20_000;

    @Test
    void aWholeFleetHasAShortSummaryAndIsListedInPages() {
        LoneLeader leader = new LoneLeader(Planner.across(
                "grid",
                List.of(
                        new Machine("a", "a", "north", 0, 1), new Machine("b", "b", "east", 0, 1),
                        new Machine("c", "c", "west", 0, 1), new Machine("x", "x", "north", HOSTS, 0)),
                7400,
                Layout.DEFAULT,
                List.of()));
        for (int host = 0; host < HOSTS; host += 2) {
            leader.relay("host-" + host, new SupervisorRequest.Describe(HostProfile.NONE));
        }

        RosterAnswer.Upgrade summary = (RosterAnswer.Upgrade) leader.ask(new RosterRequest.ReadUpgrade());
        List<RosterAnswer.Running> behind = new ArrayList<>();
        for (boolean more = true; more; ) {
            String after = behind.isEmpty() ? "" : behind.getLast().key();
            var page = (RosterAnswer.Processes)
                    leader.ask(new RosterRequest.ListProcesses(after, 3_000, summary.offered()));
            behind.addAll(page.processes());
            more = page.more();
        }

        assertThat(summary.behind()).isEqualTo(HOSTS / 2);
        assertThat(behind.stream().distinct().filter(host -> host.release().equals(Release.UNKNOWN)))
                .hasSize(HOSTS / 2)
                .hasSameSizeAs(behind);
        assertThat(Codec.of(Answer.class).encode(summary)).hasSizeLessThan(300);
        var refusal = (ServerAnswer.Refused) leader.ask(new RosterRequest.Finalize(summary.level() + 1, List.of()));
        assertThat(refusal.detail()).contains("and 19999 more").hasSizeLessThan(400);
    }
}
