package dev.hopmail.core.backup;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.log.Pedigree;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes cuts of a running cluster into a {@link BackupStore}. Nothing in the cluster pauses for it.
 *
 * <ol>
 *   <li>Copy each group's snapshot, and its log until that has caught up, or is seen to fall further behind.
 *   <li>Have each depot and home commit an entry. The highest of their cut numbers is {@code n}, so cut {@code n} has
 *       those snapshots, and all that has been acknowledged. It must be later than every cut in the store.
 *   <li>Have each commit an entry with {@code n + 1}, which ends its part of the cut.
 *   <li>Have the roster commit one last, since a group may rest on any map up to now. If the map then uses a group that is
 *       not being copied, start again. Likewise if a device has been moved or unlocked meanwhile, since that order may rest
 *       on commands which the depots' parts lack.
 *   <li>Copy the logs through those entries. If the map then has another era, start again. Otherwise write the manifest.
 * </ol>
 *
 * <p>A single backup cuts first: in step 1 members only keep their snapshots, and all copying is left to step 5. So it needs
 * nothing that is logged meanwhile. Members pin just that much. If their disks cannot, it goes back to following the logs.
 */
public final class BackupJob {
    private static final long CHECK_NANOS = 10_000_000;
    private static final long RETRY_NANOS = 200_000_000;
    private static final long REPORT_NANOS = 1_000_000_000;
    private static final long TROUBLE_NANOS = 5_000_000_000L;
    private static final int MOST_LOSSES = 20;
    private static final int MOST_EARLY_CUTS = 3;

    /**
     * What to do.
     *
     * @param authority identifies the cluster
     * @param every from the start of one cut to that of the next, or null for one cut
     * @param follow whether logs are copied between cuts too
     * @param keep null if its cuts are for good
     * @param bytesPerSecond for what groups held before it began
     * @param patience how long a job for one cut waits for a group. The others wait for ever.
     * @param alertAfter the age of its newest cut at which the cluster should alert, or zero for never
     */
    public record Settings(
            String authority,
            @Nullable Duration every,
            boolean follow,
            @Nullable Retention keep,
            long bytesPerSecond,
            Duration patience,
            Duration alertAfter) {
        public static final long DEFAULT_BYTES_PER_SECOND = 100_000_000;

        public static Settings once(String authority) {
            return new Settings(
                    authority, null, false, null, DEFAULT_BYTES_PER_SECOND, Duration.ofMinutes(1), Duration.ZERO);
        }
    }

    /** Called on the client's thread. */
    public interface Listener {
        Listener NONE = new Listener() {};

        /** Each second while a cut takes longer than that. {@code bytes} counts all that the cut will name. */
        default void progress(int groupsCaughtUp, int groups, long bytes) {}

        /** Something holds it up, or an earlier cut is spoilt. While a cut takes long it is called each second, if need be with nothing. */
        default void trouble(String what) {}

        /** A cut will have all that has been acknowledged until now. */
        default void cutting() {}

        /** That cut is durable. */
        default void taken(Manifest manifest) {}
    }

    /** A call that a group's leader has yet to answer. */
    private record Unanswered(long sinceNanos, String refusal) {}

    private final Session session;
    private final Env env;
    private final BackupStore store;
    private final Settings settings;
    private final Listener listener;
    private final Pace pace;
    private final CompletableFuture<Manifest> result = new CompletableFuture<>();
    private final Map<Integer, GroupCopy> copies = new TreeMap<>();
    private final Map<Integer, Unanswered> unanswered = new TreeMap<>();
    private @Nullable Archive archive;
    private @Nullable Topology topology;
    private boolean cutting;
    private int lostCuts;
    private long roundNanos;
    /** Rises to void the steps that are under way. */
    private int round;
    /** Why the archive has refused the cluster's next cut, or empty. Nothing is copied meanwhile. */
    private String objection = "";

    private BackupJob(ClientNode client, BackupStore store, Settings settings, Listener listener) {
        this.session = new Session(client, this::fail);
        this.env = session.env;
        this.store = store;
        this.settings = settings;
        this.listener = listener;
        this.pace = new Pace(settings.bytesPerSecond(), env.nanos());
    }

    /**
     * Runs a job on the client's thread, which it blocks on the store. Nobody else may write there meanwhile.
     *
     * @return the cut, if only one is wanted. Otherwise it completes only by failing.
     */
    public static CompletableFuture<Manifest> start(
            ClientNode client, BackupStore store, Settings settings, Listener listener) {
        BackupJob job = new BackupJob(client, store, settings, listener);
        job.env.execute(() -> job.session.run(job::begin));
        return job.result;
    }

    private void begin() {
        archive = new Archive(store, settings.authority(), env.random(), listener::trouble);
        session.after(REPORT_NANOS, this::review);
        round();
    }

    private void round() {
        round++;
        roundNanos = env.nanos();
        cutting = true;
        unanswered.clear();
        readMap(this::copy);
    }

    private void readMap(Consumer<ClusterMap> then) {
        askRoster(new RosterRequest.ReadMap(), answer -> then.accept(((ServerAnswer.CurrentMap) answer).map()));
    }

    private void askRoster(Request request, Consumer<Answer> then) {
        askLeaders(
                List.of(ClusterMap.ROSTER), request, answers -> answers.values().forEach(then));
    }

    private void copy(ClusterMap map) {
        if (topology != null
                && (topology.map().era() != map.era()
                        || copies.size() > map.usedGroups().size())) {
            dropCopies();
        }
        topology = new Topology(map);
        if (!objection.isEmpty()) {
            new Cut(map).propose(() -> copy(map));
            return;
        }
        for (ClusterMap.Group group : map.usedGroups()) {
            copies.computeIfAbsent(group.id(), id -> {
                Source source = new Source(session, id, () -> membersOf(group));
                return new GroupCopy(mode -> new LogCopy(
                        session, archive(), source, pace, group, cutsFirst() ? LogCopy.Mode.CUT_FIRST : mode));
            });
        }
        await(
                () -> {
                    copies.values().forEach(GroupCopy::mend);
                    return copies.values().stream()
                            .allMatch(copy -> copy.current().ready());
                },
                () -> new Cut(map).take());
    }

    private boolean cutsFirst() {
        return settings.every() == null && lostCuts < MOST_EARLY_CUTS;
    }

    /** A cluster that has been restored or emptied may lack the group. */
    private List<String> membersOf(ClusterMap.Group group) {
        // The logs of a site that a failover has fenced stand still.
        String alone = session.env.eras().failovers().history().alone();
        List<String> members = topology().sites().at(alone, topology().members(group.id()));
        return members.isEmpty() ? group.members() : members;
    }

    private void dropCopies() {
        copies.values().forEach(GroupCopy::close);
        copies.clear();
    }

    private static List<Integer> depotsAndHomes(ClusterMap map) {
        return map.usedGroups().stream()
                .map(ClusterMap.Group::id)
                .filter(group -> group != ClusterMap.ROSTER)
                .toList();
    }

    private static List<Long> rewirings(ClusterMap map) {
        return map.hosts().stream()
                .map(ClusterMap.Host::rewired)
                .filter(mark -> mark != 0)
                .toList();
    }

    private void readUnlocks(Consumer<List<AuditEntry>> then) {
        askRoster(
                new ServerRequest.GetAudit(),
                answer -> then.accept(((ServerAnswer.Audit) answer)
                        .entries().stream()
                                .filter(entry -> entry.action().equals(RosterRequest.Unlock.ACTION))
                                .toList()));
    }

    /** One attempt, with the copies as they were when it began. */
    private final class Cut {
        private final ClusterMap map;
        private final long beganMicros = env.micros();
        private final long beganNanos = env.nanos();
        private final Map<Integer, Long> through = new TreeMap<>();
        private final Map<Integer, Long> copiedBefore = new TreeMap<>();
        private final Map<Integer, Pedigree.Mark> marks = new TreeMap<>();
        /** Each group's log, as its leader last told of it. */
        private final Map<Integer, Pedigree> logs = new TreeMap<>();

        private final Map<Integer, Long> digests = new TreeMap<>();
        private long number;

        Cut(ClusterMap map) {
            this.map = map;
            copies.forEach(
                    (group, copy) -> copiedBefore.put(group, copy.current().lastIndex()));
        }

        private void raise(List<Integer> groups, long atLeast, Consumer<Map<Integer, BackupAnswer.Raised>> then) {
            askLeaders(groups, new BackupRequest.RaiseCut(atLeast), answers -> {
                Map<Integer, BackupAnswer.Raised> raised = new TreeMap<>();
                answers.forEach((group, answer) -> raised.put(group, (BackupAnswer.Raised) answer));
                raised.forEach((group, answer) -> logs.put(group, answer.pedigree()));
                then.accept(raised);
            });
        }

        /** A leader that gives no pedigree is below level 7, and could not read the request. */
        private void readDigests(Runnable then) {
            Map<Integer, Request> requests = new TreeMap<>();
            archive().marksToContinue(map.era()).forEach((group, mark) -> {
                Pedigree log = logs.get(group);
                if (log != null && log.last().known()) {
                    requests.put(group, new BackupRequest.ReadDigest(mark.position()));
                }
            });
            if (requests.isEmpty()) {
                then.run();
                return;
            }
            askLeaders(requests, answers -> {
                answers.forEach((group, answer) -> digests.put(group, ((BackupAnswer.Digest) answer).value()));
                then.run();
            });
        }

        /**
         * Gives the roster's founding if the cluster is still that of its map, and the archive would take this cut. Otherwise
         * it starts again. A client never returns to an era, so all that it has read until then is of the map's.
         */
        private void admit(boolean mayHaveChanged, LongConsumer then) {
            raise(
                    List.of(ClusterMap.ROSTER),
                    0,
                    answers -> readMap(later -> {
                        boolean changed =
                                later.usedGroups().size() != map.usedGroups().size()
                                        || !rewirings(later).equals(rewirings(map));
                        if (later.era() != map.era() || (!mayHaveChanged && changed)) {
                            copy(later);
                            return;
                        }
                        long founding = Objects.requireNonNull(answers.get(ClusterMap.ROSTER))
                                .founding();
                        objection = archive()
                                .objectionTo(
                                        Manifest.nameOf(map),
                                        new Catalog.Id(map.era(), number),
                                        founding,
                                        logs,
                                        digests);
                        if (objection.isEmpty()) {
                            then.accept(founding);
                        } else if (settings.every() == null) {
                            throw new BackupException("no cut was taken, since " + objection);
                        } else {
                            dropCopies();
                            later(REPORT_NANOS, () -> readMap(BackupJob.this::copy));
                        }
                    }));
        }

        /** Finds its number, and goes on if the archive would take it. So a refused cut ends no group's part. */
        void propose(Runnable then) {
            raise(depotsAndHomes(map), archive().leastNumber(map.era()), answers -> {
                answers.values().forEach(answer -> number = Math.max(number, answer.cut()));
                readDigests(() -> admit(false, _ -> then.run()));
            });
        }

        void take() {
            listener.cutting();
            if (map.restores().isEmpty()) {
                sealAll(this::sealed);
                return;
            }
            askRoster(new RosterRequest.ListLocks(""), answer -> {
                RosterAnswer.Locks locks = (RosterAnswer.Locks) answer;
                if (locks.restoreOpen()
                        || locks.total() > 0
                        || !locks.unreported().isEmpty()) {
                    readUnlocks(this::sealWithNoUnlockBut);
                } else {
                    sealAll(this::sealed);
                }
            });
        }

        private void sealWithNoUnlockBut(List<AuditEntry> earlier) {
            sealAll(() -> readUnlocks(now -> {
                if (now.equals(earlier)) {
                    sealed();
                } else {
                    readMap(BackupJob.this::copy);
                }
            }));
        }

        private void sealAll(Runnable then) {
            propose(() -> seal(depotsAndHomes(map), number + 1, () -> seal(List.of(ClusterMap.ROSTER), 0, then)));
        }

        /** A group that comes into use after this check is not in use in any part of the cut, the roster's included. */
        private void sealed() {
            readDigests(() -> admit(false, _ -> awaitLogs()));
        }

        private void seal(List<Integer> groups, long atLeast, Runnable then) {
            raise(groups, atLeast, answers -> {
                answers.forEach((group, answer) -> {
                    long index = answer.index();
                    marks.put(group, answer.pedigree().committed());
                    through.put(group, index);
                    if (index > copiedBefore.getOrDefault(group, 0L)) {
                        copyOf(group).hurryTo(index);
                    } else {
                        // An operator has accepted the loss of entries that the copy has.
                        copyOf(group).lose();
                    }
                });
                then.run();
            });
        }

        private boolean lost() {
            return through.keySet().stream().anyMatch(group -> copyOf(group).lost());
        }

        private void awaitLogs() {
            await(
                    () -> lost()
                            || through.entrySet().stream()
                                    .allMatch(end -> copyOf(end.getKey()).lastIndex() >= end.getValue()),
                    () -> admit(true, this::finish));
        }

        private void finish(long founding) {
            through.keySet().forEach(group -> copyOf(group).checkFiles());
            if (lost()) {
                if (cutsFirst()) {
                    // The others have not followed their logs, so fresh snapshots are nearer to the next cut.
                    lostCuts++;
                    dropCopies();
                }
                readMap(BackupJob.this::copy);
            } else {
                publish(manifest(founding), beganNanos);
            }
        }

        private Manifest manifest(long founding) {
            List<Manifest.Part> parts = new ArrayList<>();
            through.forEach(
                    (group, index) -> parts.add(copyOf(group).part(index, Objects.requireNonNull(marks.get(group)))));
            Invariant.atMost(
                    "a cut has a part for each group in use", map.usedGroups().size(), parts.size());
            return new Manifest(
                    Manifest.nameOf(map),
                    settings.authority(),
                    map.era(),
                    founding,
                    number,
                    Codec.FORMAT,
                    beganMicros,
                    settings.keep() != null,
                    parts,
                    archive().continuedFrom(map.era(), logs));
        }
    }

    private void publish(Manifest manifest, long beganNanos) {
        archive().add(manifest);
        cutting = false;
        listener.taken(manifest);
        if (settings.keep() != null) {
            Map<Integer, Long> clocks = new TreeMap<>();
            copies.forEach((group, copy) -> clocks.put(group, copy.current().lastMicros()));
            archive().prune(manifest, settings.keep(), clocks);
        }
        copies.values().forEach(settings.follow() ? GroupCopy::renew : GroupCopy::pause);
        Request note = new BackupRequest.NoteCut(
                manifest.era(),
                manifest.cut(),
                (env.nanos() - beganNanos) / 1_000,
                Math.ceilDiv(settings.alertAfter().toMillis(), 1_000));
        session.when(session.client.call(ClusterMap.ROSTER, note), _ -> goOn(manifest), _ -> {
            listener.trouble("the roster has not heard of cut " + manifest.cut() + ", so it may call the backup old");
            goOn(manifest);
        });
    }

    private void goOn(Manifest taken) {
        Duration every = settings.every();
        if (every == null) {
            session.end();
            archive().close();
            result.complete(taken);
            return;
        }
        session.after(Math.max(0, roundNanos + every.toNanos() - env.nanos()), () -> {
            if (!settings.follow()) {
                copies.values().forEach(GroupCopy::resume);
            }
            round();
        });
    }

    private void askLeaders(List<Integer> groups, Request request, Consumer<Map<Integer, Answer>> then) {
        Map<Integer, Request> requests = new LinkedHashMap<>();
        groups.forEach(group -> requests.put(group, request));
        askLeaders(requests, then);
    }

    private void askLeaders(Map<Integer, Request> requests, Consumer<Map<Integer, Answer>> then) {
        Map<Integer, Answer> answers = new TreeMap<>();
        requests.forEach((group, request) -> {
            unanswered.put(group, new Unanswered(env.nanos(), ""));
            askLeader(group, request, answer -> {
                unanswered.remove(group);
                answers.put(group, answer);
                if (answers.size() == requests.size()) {
                    then.accept(answers);
                }
            });
        });
    }

    private void askLeader(int group, Request request, Consumer<Answer> then) {
        session.when(session.client.call(group, request), inThisRound(then), inThisRound(refusal -> {
            unanswered.computeIfPresent(group, (_, call) -> new Unanswered(call.sinceNanos(), refusal));
            later(RETRY_NANOS, () -> askLeader(group, request, then));
        }));
    }

    private <T> Consumer<T> inThisRound(Consumer<T> step) {
        int planned = round;
        return value -> {
            if (round == planned) {
                step.accept(value);
            }
        };
    }

    private void later(long nanos, Runnable step) {
        Consumer<Runnable> unlessVoid = inThisRound(Runnable::run);
        session.after(nanos, () -> unlessVoid.accept(step));
    }

    private void await(BooleanSupplier condition, Runnable then) {
        if (condition.getAsBoolean()) {
            then.run();
        } else {
            later(CHECK_NANOS, () -> await(condition, then));
        }
    }

    private void review() {
        session.after(REPORT_NANOS, this::review);
        if (!cutting || env.nanos() - roundNanos < REPORT_NANOS) {
            return;
        }
        List<LogCopy> all = copies.values().stream().map(GroupCopy::current).toList();
        if (objection.isEmpty()) {
            listener.progress(
                    (int) all.stream().filter(LogCopy::copied).count(),
                    all.size(),
                    all.stream().mapToLong(LogCopy::bytes).sum());
        }
        String hopeless = trouble(settings.patience().toNanos());
        if (settings.every() == null && !hopeless.isEmpty()) {
            throw new BackupException("no cut was taken, since " + hopeless);
        }
        String trouble = objection.isEmpty() ? trouble(TROUBLE_NANOS) : objection;
        listener.trouble(trouble.isEmpty() ? "" : "the next cut waits, since " + trouble);
        session.when(session.client.topology(), this::adopt, _ -> {});
    }

    /** Members may have moved. After a restore, the group that holds up this round may be gone. */
    private void adopt(Topology newer) {
        if (topology == null || !cutting) {
            return;
        }
        if (newer.map().era() > topology.map().era()) {
            topology = newer;
            dropCopies();
            round();
        } else if (newer.map().version() > topology.map().version()) {
            topology = newer;
        }
    }

    /** What has held it up for that long, or empty. */
    private String trouble(long nanos) {
        long now = env.nanos();
        Map<Integer, String> causes = new TreeMap<>();
        copies.forEach((group, copy) -> {
            if (copy.losses() > MOST_LOSSES) {
                causes.put(group, " writes its log faster than it can be copied");
            } else if (!copy.current().lost() && now - copy.current().advancedAt() > nanos) {
                causes.put(group, " has no member that gives its log");
            }
        });
        unanswered.forEach((group, call) -> {
            if (now - call.sinceNanos() > nanos) {
                causes.put(
                        group,
                        call.refusal().isEmpty() ? " has no leader that answers" : " refuses: " + call.refusal());
            }
        });
        Function<Integer, String> label = id -> id == ClusterMap.ROSTER
                ? "the roster"
                : topology().map().groups().stream()
                        .filter(group -> group.id() == id)
                        .map(ClusterMap.Group::label)
                        .collect(Collectors.joining());
        return causes.entrySet().stream()
                .map(cause -> label.apply(cause.getKey()) + cause.getValue())
                .collect(Collectors.joining("; "));
    }

    private void fail(RuntimeException cause) {
        session.end();
        try {
            if (archive != null) {
                archive.close();
            }
        } catch (BackupException also) {
            cause.addSuppressed(also);
        }
        result.completeExceptionally(cause);
    }

    private LogCopy copyOf(int group) {
        return Objects.requireNonNull(copies.get(group)).current();
    }

    private Archive archive() {
        return Objects.requireNonNull(archive);
    }

    private Topology topology() {
        return Objects.requireNonNull(topology);
    }
}
