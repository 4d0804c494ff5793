package dev.hopmail.core.supervisor;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.StagingRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's synced word to a restore that it serves nothing until it knows whether that era begins. Otherwise a majority
 * that is cut off just before the announcement would serve beside the restored cluster.
 *
 * <p>The command begins the era only once all have promised, and only at a server that still <b>waits</b> for it. A server
 * that has lost the command never waits again, and asks the others. It serves on once none of them waits, or one is not bound.
 * One that takes the announcement syncs that before it tells anyone, and never says that it does not wait.
 */
final class Promises {
    private static final Logger LOG = LoggerFactory.getLogger(Promises.class);

    /** For a command that is frozen or cut off. It needs one round trip. */
    private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long WARN_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Given {
        /** The addresses of the others that may still wait, by name. */
        final Map<String, String> unsure;

        final Map<String, Link> links = new TreeMap<>();
        /** Null once it no longer waits. */
        @Nullable
        Link command;

        long sinceNanos;

        Given(Map<String, String> others, @Nullable Link command, long nowNanos) {
            this.unsure = new TreeMap<>(others);
            this.command = command;
            this.sinceNanos = nowNanos;
        }
    }

    private final Env env;
    private final String server;
    private final StagingArea area;
    /** By era. */
    private final Map<Long, Given> given = new TreeMap<>();
    /** The only one that it may still give. A restart forgets it, or a repeated request could renew a promise that has ended. */
    private StagingRequest.@Nullable Draft draft;

    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
    /** The era whose announcement it has taken, or 0. Even a write that failed may have noted it, so it is never given up. */
    private long redeemed;

    private CompletableFuture<?> noting = CompletableFuture.completedFuture(null);

    /** Before the server's members start. */
    Promises(Env env, String server, StagingArea area) {
        this.env = env;
        this.server = server;
        this.area = area;
        area.promises().forEach((era, others) -> {
            if (era > env.eras().own().number()) {
                given.put(era, new Given(others, null, env.nanos()));
            }
        });
        for (long era : area.redeemed()) {
            if (era > env.eras().own().number()) {
                redeemed = Math.max(redeemed, era);
            }
        }
        env.eras().promised(redeemed != 0 || !given.isEmpty());
    }

    /** The highest era that it is bound by or has begun, or 0. */
    long highest() {
        return given.keySet().stream().reduce(redeemed, Math::max);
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

    void give(long era, Link command, Consumer<Answer> reply) {
        if (draft == null
                || draft.era() != era
                || redeemed != 0
                || era < highest()
                || era <= env.eras().highest().number()) {
            reply.accept(Staging.interrupted(server));
            return;
        } else if (!given.containsKey(era)) {
            // A switch to an earlier restore's era would set this promise aside.
            given.values().forEach(earlier -> earlier.command = null);
            Given promise = new Given(draft.servers(), command, env.nanos());
            promise.unsure.remove(server);
            given.put(era, promise);
            env.eras().promised(true);
            lastWrite = area.promise(era);
        }
        Staging.answerAfter(env, server, lastWrite, reply);
    }

    void redeem(long era, Consumer<Answer> reply) {
        Given promise = given.get(era);
        if (env.eras().highest().number() >= era) {
            reply.accept(new ServerAnswer.Done());
        } else if (redeemed == era || (redeemed == 0 && promise != null && promise.command != null)) {
            redeemed = era;
            noteRedeemed(reply);
        } else {
            reply.accept(new ServerAnswer.Refused(Problem.CONFLICT, server + " has given up waiting for this restore"));
        }
    }

    private void noteRedeemed(Consumer<Answer> reply) {
        noting = area.redeem(redeemed);
        Staging.answerAfter(env, server, noting, answer -> {
            reply.accept(answer);
            if (answer instanceof ServerAnswer.Done) {
                env.eras().heard(new Era(redeemed, true));
            }
        });
    }

    /** Only once that era can no longer begin. */
    void end(long era) {
        if (redeemed != 0) {
            return;
        }
        if (draft != null && draft.era() == era) {
            draft = null;
        }
        Given promise = given.remove(era);
        if (promise != null) {
            LOG.info("{} is no longer bound by the restore of era {}, which was given up", server, era);
            promise.links.values().forEach(Link::close);
            area.forgetPromise(era);
            env.eras().promised(!given.isEmpty());
        }
    }

    /** Another server has lost the command. One that has heard of a new era says so by ending the link. */
    void asked(Link link, long era) {
        Given promise = given.get(era);
        if (redeemed != 0 || env.eras().superseded()) {
            return;
        } else if (promise == null) {
            end(era);
        } else {
            promise.command = null;
        }
        link.send(new RosterFrame.NotWaiting(era, promise != null));
    }

    void answered(Link link, RosterFrame.NotWaiting answer) {
        Given promise = given.get(answer.era());
        if (promise != null && promise.unsure.remove(link.peer().name()) != null && !answer.bound()) {
            promise.unsure.clear();
        }
    }

    void beat() {
        if (env.eras().superseded()) {
            return;
        } else if (redeemed != 0) {
            if (noting.isDone()) {
                noteRedeemed(_ -> {});
            }
            return;
        }
        new TreeMap<>(given).forEach((era, promise) -> {
            if (env.nanos() - promise.sinceNanos > WAIT_NANOS) {
                promise.command = null;
            }
            if (promise.command == null && promise.unsure.isEmpty()) {
                end(era);
            } else if (promise.command == null) {
                ask(era, promise);
            }
        });
    }

    private void ask(long era, Given promise) {
        if (env.nanos() - promise.sinceNanos > WARN_NANOS) {
            promise.sinceNanos = env.nanos();
            LOG.warn(
                    "{} serves nothing until it hears from {} whether a restore has begun era {}."
                            + " If they are lost, run the restore again",
                    server,
                    String.join(", ", promise.unsure.keySet()),
                    era);
        }
        // Only a server of that level has promised, though its folder may have failed to note the level.
        env.levels().learn(StagingRequest.PROMISE_LEVEL);
        promise.unsure.forEach((name, address) -> promise.links
                .computeIfAbsent(name, _ -> env.connect(name, address, Link.SUPERVISOR))
                .send(new RosterFrame.StopWaiting(era)));
    }

    void closed(Link link) {
        for (Given promise : given.values()) {
            promise.links.values().remove(link);
            if (link.equals(promise.command)) {
                promise.command = null;
            }
        }
    }
}
