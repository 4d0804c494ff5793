package dev.hopmail.gateway.access;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Identity;
import io.javalin.http.Context;

/** A way in. */
public interface Door {
    /** Authenticates a request, or throws an {@code HttpProblem}. */
    Identity identify(Context context);

    /** A client that acts as this caller, so that the cluster decides what is allowed and audits the right name. */
    ClientNode clientFor(Identity caller);
}
