package dev.hopmail.core.call;

import dev.hopmail.core.node.Right;
import java.util.List;

/** What a caller must have been granted for one request. */
public sealed interface Need {
    /** That right, however it is limited. For what shows and changes nothing of any one agent or host. */
    record Anywhere(Right right) implements Need {}

    /** That right over an agent whose region only its depot knows. The depot asks again, with {@link Over}. */
    record Named(Right right, String agent) implements Need {}

    /**
     * That right over all that matches each part. An empty part matches anything.
     *
     * @param names an agent's name, or what the names begin with
     */
    record Over(Right right, String names, String region, String host) implements Need {}

    record All(List<Need> parts) implements Need {}

    record Either(List<Need> parts) implements Need {}

    static Need everywhere(Right right) {
        return new Over(right, "", "", "");
    }

    /** An empty host could be any. */
    static Need at(Right right, String agent, String host) {
        return new Over(right, agent, "", host);
    }

    default Need and(Need other) {
        return new All(List.of(this, other));
    }
}
