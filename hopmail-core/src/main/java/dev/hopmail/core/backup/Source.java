package dev.hopmail.core.backup;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The member that a group is read from: a follower if one will serve, and by choice not the leader's heir. */
final class Source {
    private static final long LEAST_PATIENCE_NANOS = 2_000_000_000L;
    private static final long MOST_PATIENCE_NANOS = 64_000_000_000L;
    private static final long SHUNNED_NANOS = 30_000_000_000L;
    private static final long LISTEN_NANOS = 500_000_000;
    private static final long STRAGGLER_NANOS = 500_000_000;
    private static final Comparator<BackupAnswer.Extent> FOLLOWING = Comparator.comparing(extent -> !extent.leading());
    private static final Comparator<BackupAnswer.Extent> SNAPSHOT =
            Comparator.comparingLong(extent -> extent.snapshot().index());

    private final Session session;
    private final int group;
    private final Supplier<List<String>> members;
    private final Map<String, Long> failedAt = new HashMap<>();
    private long patienceNanos = LEAST_PATIENCE_NANOS;
    private long arrivingAt;
    private String server;

    Source(Session session, int group, Supplier<List<String>> members) {
        this.session = session;
        this.group = group;
        this.members = members;
        this.arrivingAt = session.env.nanos();
        this.server = members.get().getLast();
    }

    String server() {
        return server;
    }

    /**
     * Turns to the follower with the newest snapshot, since that leaves the least log to copy, and will last longest. One
     * that has failed lately comes after the others. It gives that member's answer, or null if none has come in time.
     */
    void choose(Consumer<BackupAnswer.@Nullable Extent> chosen) {
        List<String> all = members.get().reversed();
        Map<String, BackupAnswer.Extent> heard = new HashMap<>();
        boolean[] ended = {false};
        Runnable decide = () -> {
            if (!ended[0]) {
                ended[0] = true;
                server = all.stream()
                        .filter(heard::containsKey)
                        .max(Comparator.<String, BackupAnswer.Extent>comparing(heard::get, FOLLOWING)
                                .thenComparingLong(this::nanosSinceFailure)
                                .thenComparing(heard::get, SNAPSHOT))
                        .orElse(server);
                chosen.accept(heard.get(server));
            }
        };
        for (String member : all) {
            session.when(
                    session.client.callMember(member, group, new BackupRequest.DescribeLog()),
                    answer -> {
                        heard.put(member, (BackupAnswer.Extent) answer);
                        session.after(heard.size() == all.size() ? 0 : STRAGGLER_NANOS, decide);
                    },
                    _ -> session.after(STRAGGLER_NANOS, () -> {
                        if (heard.isEmpty()) {
                            decide.run();
                        }
                    }));
        }
    }

    /** Runs one of the callbacks, once. Patience grows while nobody answers in time, since the line may be slow. */
    void ask(String member, BackupRequest request, Consumer<Answer> answered, Runnable failed) {
        long askedAt = session.env.nanos();
        boolean[] ended = {false};
        Consumer<Runnable> once = outcome -> {
            if (!ended[0]) {
                ended[0] = true;
                outcome.run();
            }
        };
        Runnable giveUp = () -> once.accept(() -> {
            patienceNanos = Math.min(2 * patienceNanos, MOST_PATIENCE_NANOS);
            fail(member);
            failed.run();
        });
        afterSilence(member, askedAt, () -> ended[0], giveUp);
        session.when(
                session.client.callMember(member, group, request),
                answer -> once.accept(() -> {
                    long took = session.env.nanos() - askedAt;
                    patienceNanos = Math.max(Math.max(LEAST_PATIENCE_NANOS, 4 * took), patienceNanos / 8 * 7);
                    answered.accept(answer);
                }),
                _ -> session.after(LEAST_PATIENCE_NANOS / 10, giveUp));
    }

    /** An answer that is still arriving is no silence, however long it takes. */
    private void afterSilence(String member, long since, BooleanSupplier ended, Runnable giveUp) {
        session.after(LISTEN_NANOS, () -> {
            long now = session.env.nanos();
            if (ended.getAsBoolean()) {
                return;
            } else if (session.client.busyWith(member, group)) {
                arrivingAt = now;
                afterSilence(member, now, ended, giveUp);
            } else if (now - since < patienceNanos) {
                afterSilence(member, since, ended, giveUp);
            } else {
                giveUp.run();
            }
        });
    }

    /** When part of a slow answer last came. */
    long arrivingAt() {
        return arrivingAt;
    }

    /** It does not answer, or is not keeping up with its group. */
    void fail(String member) {
        failedAt.put(member, session.env.nanos());
        if (member.equals(server)) {
            List<String> all = members.get();
            server = all.get(Math.floorMod(all.indexOf(member) - 1, all.size()));
        }
    }

    /** Turns from a member that leads to one that has not failed lately, if there is one. */
    void spare(String leader) {
        for (String other : members.get().reversed()) {
            if (!other.equals(leader) && nanosSinceFailure(other) == SHUNNED_NANOS) {
                server = other;
                return;
            }
        }
    }

    /** At most {@link #SHUNNED_NANOS}, after which a failure is forgotten. */
    private long nanosSinceFailure(String member) {
        Long at = failedAt.get(member);
        return at == null ? SHUNNED_NANOS : Math.min(SHUNNED_NANOS, session.env.nanos() - at);
    }
}
