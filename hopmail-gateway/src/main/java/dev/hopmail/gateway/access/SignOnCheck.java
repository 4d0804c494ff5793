package dev.hopmail.gateway.access;

import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.gateway.http.HttpProblem;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps a server whose map may be old from calling a token or a session bad by its own sign-on settings. */
public final class SignOnCheck {
    private SignOnCheck() {}

    /** That refusal if the roster has the settings that it {@code used}, and otherwise an answer that sends its caller elsewhere. */
    public static HttpProblem confirm(HttpProblem refusal, @Nullable SignOn used, Optional<Policy> newest) {
        return newest.isPresent() && Objects.equals(newest.get().signOn(), used)
                ? refusal
                : new HttpProblem(
                        503,
                        "rights-unknown",
                        "This server may lack the newest sign-on settings, so try another. By those that it has: "
                                + refusal.getMessage());
    }
}
