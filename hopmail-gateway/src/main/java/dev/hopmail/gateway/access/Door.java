package dev.hopmail.gateway.access;

import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Right;
import dev.hopmail.gateway.http.HttpProblem;
import io.javalin.http.Context;
import org.jspecify.annotations.Nullable;

/** A way in. */
public interface Door {
    /** Authenticates a request, or throws an {@code HttpProblem}. */
    Identity identify(Context context);

    /** A client that acts as this caller, so that the cluster decides what is allowed and audits the right name. */
    ClientNode clientFor(Identity caller);

    /** The newest that it can get. */
    Policy policy();

    /** Null if the caller has that right anywhere. */
    default @Nullable HttpProblem denial(Identity caller, Right right) {
        return caller.has(right) ? null : denial(caller, right, policy());
    }

    /** The same by that policy. */
    static @Nullable HttpProblem denial(Identity caller, Right right, Policy policy) {
        ServerAnswer.Refused refusal = caller.has(right) ? null : Access.refusalAnywhere(caller, right, policy);
        return refusal == null ? null : HttpProblem.of(refusal.problem(), refusal.detail());
    }
}
