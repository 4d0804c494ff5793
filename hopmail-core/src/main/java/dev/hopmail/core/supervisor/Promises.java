package dev.hopmail.core.supervisor;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.protocol.StagingRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's synced word to a restore that it serves its present era no more. Otherwise a majority that is cut off just
 * before the announcement would serve beside the restored cluster.
 *
 * <p>A promise is final. Only the command that took it can withdraw it, since no server can rule out that the era has begun
 * at another. If that command has died, the server stands still until a later restore.
 */
final class Promises {
    private static final Logger LOG = LoggerFactory.getLogger(Promises.class);
    private static final long WARN_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Env env;
    private final String server;
    private final StagingArea area;
    /** By era, the other servers that take part in that restore. */
    private final NavigableMap<Long, Set<String>> given = new TreeMap<>();
    /** The only one that it may still give. A restart forgets it, or a repeated request could renew a withdrawn promise. */
    private StagingRequest.@Nullable Draft draft;

    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
    /** The era whose announcement it has taken, or 0. */
    private long redeemed;

    private @Nullable CompletableFuture<?> noting;
    private long warnedNanos;

    /** Before the server's members start. */
    Promises(Env env, String server, StagingArea area) {
        this.env = env;
        this.server = server;
        this.area = area;
        area.promises().forEach((era, others) -> given.put(era, Set.copyOf(others.keySet())));
        area.redeemed().forEach(era -> given.put(era, Set.of()));
        given.headMap(env.eras().own().number(), true).clear();
        redeemed = area.redeemed().stream().filter(given::containsKey).reduce(0L, Math::max);
        if (!given.isEmpty()) {
            bind();
        }
    }

    /** Tells the process whom it is bound to, if anyone. After a switch, only once it refuses whom the new map revokes. */
    void bind() {
        warnedNanos = env.nanos();
        env.eras().promisedWith(given.isEmpty() ? null : given.lastEntry().getValue());
    }

    /** The highest era that it is bound by or has begun, or 0. */
    long highest() {
        return given.isEmpty() ? 0 : given.lastKey();
    }

    void draft(StagingRequest.Draft terms, Consumer<Answer> reply) {
        if (!terms.equals(draft)) {
            draft = terms;
            Map<String, String> others = new HashMap<>(terms.servers());
            others.remove(server);
            lastWrite = area.draftPromise(others);
        }
        Staging.answerAfter(env, server, lastWrite, reply);
    }

    void give(long era, Consumer<Answer> reply) {
        // The switch to an earlier restore's era would set this promise aside.
        boolean switching = redeemed != 0 || env.eras().superseded();
        if (draft == null
                || draft.era() != era
                || switching
                || era < highest()
                || era <= env.eras().own().number()) {
            reply.accept(Staging.interrupted(server));
            return;
        } else if (given.putIfAbsent(era, Set.copyOf(draft.servers().keySet())) == null) {
            bind();
            lastWrite = area.promise(era);
        }
        Staging.answerAfter(env, server, lastWrite, reply);
    }

    void redeem(long era, Consumer<Answer> reply) {
        if (env.eras().highest().number() >= era) {
            reply.accept(new ServerAnswer.Done());
        } else if (era == highest()) {
            redeemed = era;
            noteRedeemed(reply);
        } else {
            reply.accept(Staging.interrupted(server));
        }
    }

    /** It tells nobody before the note is synced, so that a power cut cannot leave every server waiting for the era. */
    private void noteRedeemed(Consumer<Answer> reply) {
        Invariant.check(env.eras().promised(), "a server stands still until it has switched to the era that it begins");
        // A repeated request waits for the same write. With one of its own, it would never catch up on a slow disk.
        if (noting == null || noting.isCompletedExceptionally()) {
            noting = area.redeem(redeemed);
        }
        Staging.answerAfter(env, server, noting, answer -> {
            reply.accept(answer);
            if (answer instanceof ServerAnswer.Done) {
                env.eras().heard(new Era(redeemed, true));
            }
        });
    }

    /** On the word of the command that took the promise, which has announced nothing. */
    void withdraw(long era) {
        if (draft != null && draft.era() == era) {
            draft = null;
        }
        if (era != redeemed && given.remove(era) != null) {
            LOG.info("{} is no longer bound by the restore of era {}, which was given up", server, era);
            area.forgetPromise(era);
            bind();
        }
    }

    void beat() {
        if (given.isEmpty() || env.eras().superseded()) {
            return;
        } else if (redeemed != 0 && (noting == null || noting.isDone())) {
            noteRedeemed(_ -> {});
        } else if (env.nanos() - warnedNanos > WARN_NANOS) {
            warnedNanos = env.nanos();
            LOG.warn("{}", standingStill().detail());
        }
    }

    /** Why the members do not answer while the server is bound. */
    ServerAnswer.Refused standingStill() {
        return new ServerAnswer.Refused(
                Problem.CONFLICT,
                server + " serves nothing, since it has promised that to the restore of era " + highest()
                        + ". If that command has ended, run the restore again");
    }
}
