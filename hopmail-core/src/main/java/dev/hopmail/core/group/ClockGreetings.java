package dev.hopmail.core.group;

import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows a member's clock to its fellows. A resumed machine has lost its links, so it hears theirs before it counts their word. */
final class ClockGreetings {
    private static final long REPEAT_NANOS = 5_000_000_000L;

    private final Env env;
    private final Function<String, LogFrame.Clock> clockFor;
    private final Map<String, Link> greeted = new HashMap<>();
    /** Those whose last greeting went to a link that was not open yet. */
    private final Set<String> waited = new HashSet<>();

    private long repeatedAt;

    ClockGreetings(Env env, Function<String, LogFrame.Clock> clockFor) {
        this.env = env;
        this.clockFor = clockFor;
        repeatedAt = env.nanos();
    }

    /** Precedes each of the log's frames. A greeting that waited for a handshake hides as much lost time, so each vote has a fresh one. */
    void greet(String member, @Nullable Link link, LogFrame next) {
        if (next instanceof LogFrame.PollAnswer
                || next instanceof LogFrame.VoteRequest
                || next instanceof LogFrame.Vote) {
            greeted.remove(member);
        }
        greet(member, link);
    }

    void greet(String member, @Nullable Link link) {
        if (link == null) {
            return;
        }
        boolean first = !link.equals(greeted.put(member, link));
        if (first || (!waited.isEmpty() && !link.opening() && waited.contains(member))) {
            link.send(clockFor.apply(member));
            var _ = link.opening() ? waited.add(member) : waited.remove(member);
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
