package dev.hopmail.core.group;

import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows a member's clock to its fellows. A resumed machine has lost its links, so it hears theirs before it counts their word. */
final class ClockGreetings {
    private static final long REPEAT_NANOS = 5_000_000_000L;

    private final Env env;
    private final Function<String, LogFrame.Clock> clockFor;
    private final Map<String, Link> greeted = new HashMap<>();
    private long repeatedAt;

    ClockGreetings(Env env, Function<String, LogFrame.Clock> clockFor) {
        this.env = env;
        this.clockFor = clockFor;
        repeatedAt = env.nanos();
    }

    /** Precedes each of the log's frames. */
    void greet(String member, @Nullable Link link) {
        if (link != null && !link.equals(greeted.put(member, link))) {
            link.send(clockFor.apply(member));
        }
    }

    /** Whether all are to be greeted again now. Followers have nothing else to say to each other, but any two may be a majority. */
    boolean renew() {
        if (env.nanos() - repeatedAt < REPEAT_NANOS) {
            return false;
        }
        repeatedAt = env.nanos();
        greeted.clear();
        return true;
    }
}
