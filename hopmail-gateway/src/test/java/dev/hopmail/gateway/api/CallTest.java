package dev.hopmail.gateway.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.access.Door;
import dev.hopmail.gateway.http.HttpProblem;
import io.javalin.http.Context;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CallTest {
    @Test
    void anAnswerIsWithheldFromACallerWhoseCertificateEndedDuringTheWait() {
        Door shut = new Door() {
            @Override
            public Policy policy() {
                return Policy.NONE;
            }

            @Override
            public Identity identify(Context context) {
                throw new HttpProblem(401, "unauthenticated", "it has expired");
            }

            @Override
            public ClientNode clientFor(Identity caller) {
                throw new UnsupportedOperationException();
            }
        };
        Call admittedEarlier = new Call(null, shut, new Identity(Identity.Role.READ, "viewer"), null, null);

        assertThatThrownBy(() -> admittedEarlier.await(CompletableFuture.completedFuture("later")))
                .hasMessageContaining("it has expired");
    }
}
