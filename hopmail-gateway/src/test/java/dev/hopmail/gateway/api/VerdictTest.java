package dev.hopmail.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.gateway.http.HttpProblem;
import dev.hopmail.gateway.http.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class VerdictTest {
    @ParameterizedTest
    @CsvSource({
        "UNKNOWN, TIMEOUT,       504, unknown,   true",
        "UNKNOWN, FENCED,        409, unknown,   false",
        "REFUSED, TOO_OLD,       410, unknown,   false",
        "REFUSED, OVERLOADED,    429, not-saved, true",
        "REFUSED, OUT_OF_ORDER,  409, not-saved, true",
        "REFUSED, NUMBER_REUSED, 422, not-saved, false",
        "REFUSED, RETIRED,       410, not-saved, false"
    })
    void aFailedSendSaysWhatBecameOfIt(Receipt.Status status, Problem cause, int http, String outcome, boolean retry) {
        Receipt receipt = new Receipt(status, 7, cause, "why");
        JsonNode alone =
                Json.MAPPER.readTree(Verdict.explain(Verdict.problemOf(receipt)).body("/"));
        JsonNode inBatch = Json.MAPPER.valueToTree(Verdict.of(7, receipt));
        assertThat(alone.get("status").intValue()).isEqualTo(http);
        assertThat(new JsonNode[] {alone, inBatch}).allSatisfy(answer -> {
            assertThat(answer.get("outcome").stringValue()).isEqualTo(outcome);
            assertThat(answer.get("retry").booleanValue()).isEqualTo(retry);
        });
    }

    @Test
    void aFaultInTheGatewayNeverClaimsThatNothingWasSaved() {
        JsonNode answer = Json.MAPPER.readTree(
                Verdict.explain(HttpProblem.ofStatus(500, "bug")).body("/"));
        assertThat(answer.get("outcome").stringValue()).isEqualTo("unknown");
    }
}
