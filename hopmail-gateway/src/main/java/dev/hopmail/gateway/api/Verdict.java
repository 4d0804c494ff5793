package dev.hopmail.gateway.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.gateway.http.HttpProblem;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Receipt} as the API tells it.
 *
 * @param retry whether the same request may succeed later; null once it has
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Verdict(
        long number,
        Outcome outcome,
        @Nullable Boolean retry,
        @Nullable String code,
        @Nullable String detail) {
    enum Outcome {
        SAVED,
        DUPLICATE,
        NOT_SAVED,
        UNKNOWN
    }

    static Verdict of(long number, Receipt receipt) {
        if (receipt.acknowledged()) {
            Outcome outcome = receipt.status() == Receipt.Status.SAVED ? Outcome.SAVED : Outcome.DUPLICATE;
            return new Verdict(number, outcome, null, null, null);
        }
        HttpProblem problem = problemOf(receipt);
        return new Verdict(number, outcomeOf(receipt), problem.mayPass(), problem.code(), receipt.detail());
    }

    /** For a receipt that is not an acknowledgment. */
    static HttpProblem problemOf(Receipt receipt) {
        return HttpProblem.of(Objects.requireNonNullElse(receipt.problem(), Problem.TIMEOUT), receipt.detail())
                .with("outcome", outcomeOf(receipt));
    }

    // Something was saved under a number that is too old, and it may well be this message.
    private static Outcome outcomeOf(Receipt receipt) {
        boolean unknown = receipt.status() == Receipt.Status.UNKNOWN || receipt.problem() == Problem.TOO_OLD;
        return unknown ? Outcome.UNKNOWN : Outcome.NOT_SAVED;
    }

    /** Makes any failure of a send say what became of the mail, even one that never reached the cluster. */
    static HttpProblem explain(HttpProblem problem) {
        return problem.with("outcome", problem.inDoubt() ? Outcome.UNKNOWN : Outcome.NOT_SAVED)
                .with("retry", problem.mayPass());
    }
}
