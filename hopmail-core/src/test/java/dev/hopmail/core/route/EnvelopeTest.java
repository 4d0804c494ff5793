package dev.hopmail.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.AgentRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
    private static boolean mayBeCopied(AgentRequest.Op op) {
        return Envelope.of("crew", 0, new Body.Query(new Ticket(1, 1, 1, "scada"), op))
                .mayBeCopied();
    }

    @Test
    void aCopyOfALanesOpeningIsMarked() {
        Envelope open = Envelope.of(
                "crew", 0, new Body.Query(new Ticket(1, 1, 1, "scada"), new AgentRequest.Open("scada", 1, 0)));

        assertThat(open.mayBeCopied()).isTrue();
        assertThat(open.missed()).isFalse();
        assertThat(open.asCopy().missed()).isTrue();
    }

    @Test
    void noServerCopiesAnotherRequestThatWrites() {
        assertThat(List.<AgentRequest.Op>of(
                        new AgentRequest.Ingest("scada", 1, 0, "", false, List.of()),
                        new AgentRequest.Close("scada", 1, false)))
                .noneMatch(EnvelopeTest::mayBeCopied);
        assertThat(mayBeCopied(new AgentRequest.Look(AgentRequest.View.STATE, 0)))
                .isTrue();
    }
}
