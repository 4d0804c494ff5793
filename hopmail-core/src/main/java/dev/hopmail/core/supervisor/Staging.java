package dev.hopmail.core.supervisor;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.log.MembershipEntry;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.StagingRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** A supervisor's part in a restore. Every request bears repeating, and none touches the data that is in use. */
final class Staging {
    private static final int FIRST_BYTES = 256;

    private final Env env;
    private final String server;
    private final StagingArea area;
    private final Promises promises;
    private final long sealedBeforeStart;
    /** The members of each group whose snapshot is not yet whole here. */
    private final Map<Integer, List<String>> awaited = new TreeMap<>();
    /** How many pieces of each group it has taken. */
    private final Map<Integer, Integer> taken = new HashMap<>();

    private Out chunk = new Out(FIRST_BYTES);
    private long era;
    private boolean sealed;
    private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(null);

    Staging(Env env, String server, StagingArea area, Promises promises) {
        this.env = env;
        this.server = server;
        this.area = area;
        this.promises = promises;
        sealedBeforeStart = area.highestSealed();
    }

    void call(StagingRequest request, ClusterMap current, Consumer<Answer> reply) {
        switch (request) {
            case StagingRequest.Survey _ ->
                reply.accept(new RosterAnswer.Standing(current, highestEra(), canPromise()));
            case StagingRequest.Begin begin
            when begin.level() > env.levels().release().newest() ->
                reply.accept(refusal(
                        server + " runs release " + env.levels().release().name() + ", which cannot read data of level "
                                + begin.level() + ": install this command's release there"));
            case StagingRequest.Begin begin -> begin(begin.map(), reply);
            case StagingRequest.Piece piece -> take(piece, reply);
            case StagingRequest.Seal(long sealedEra) -> seal(sealedEra, reply);
            case StagingRequest.Draft draft -> promises.draft(draft, reply);
            case StagingRequest.Promise promise -> promises.give(promise.era(), reply);
            case StagingRequest.Withdraw withdraw -> {
                promises.withdraw(withdraw.era());
                reply.accept(new ServerAnswer.Done());
            }
            case StagingRequest.Redeem redeem -> promises.redeem(redeem.era(), reply);
            case StagingRequest.Announce(long begun) -> announce(begun, reply);
        }
    }

    /** One that has stopped serves nothing anyway. */
    private boolean canPromise() {
        return !env.eras().superseded();
    }

    /** A dead restore may have begun its era at a server that is off, which would end any lower one when it returns. */
    private long highestEra() {
        long ofRestores = Math.max(Math.max(era, sealedBeforeStart), promises.highest());
        return Math.max(
                ofRestores, Math.max(env.eras().own().number(), env.eras().highestShown()));
    }

    private void begin(ClusterMap map, Consumer<Answer> reply) {
        if (map.era() > highestEra()) {
            era = map.era();
            sealed = false;
            chunk = new Out(FIRST_BYTES);
            taken.clear();
            awaited.clear();
            map.groups().stream()
                    .filter(group -> group.runsOn(server))
                    .forEach(group -> awaited.put(group.id(), group.members()));
            lastStep = area.begin(map);
        }
        answer(map.era() == era, reply);
    }

    private void take(StagingRequest.Piece piece, Consumer<Answer> reply) {
        List<String> members = piece.era() == era ? awaited.get(piece.group()) : null;
        int next = taken.getOrDefault(piece.group(), 0);
        if (members != null && piece.index() > next) {
            // An earlier one went with a broken link. Both will be sent again.
            return;
        } else if (members != null && piece.index() == next) {
            if (next == 0) {
                lastStep =
                        area.open(piece.group(), new Snapshot(1, 1, new MembershipEntry(members, List.of(), Map.of())));
            }
            add(piece);
        }
        answer(piece.era() == era && taken.containsKey(piece.group()), reply);
    }

    private void add(StagingRequest.Piece piece) {
        taken.put(piece.group(), piece.index() + 1);
        chunk.writeRaw(piece.bytes(), 0, piece.bytes().length);
        if (piece.endsChunk()) {
            lastStep = area.write(chunk.toBytes(), piece.last());
            chunk = new Out(FIRST_BYTES);
        }
        if (piece.last()) {
            awaited.remove(piece.group());
        }
    }

    private void seal(long sealedEra, Consumer<Answer> reply) {
        if (sealedEra == era && awaited.isEmpty() && !sealed) {
            sealed = true;
            lastStep = area.seal();
        }
        answer(sealedEra == era && sealed, reply);
    }

    /** It may have been restarted since it sealed its folder. */
    private void announce(long begun, Consumer<Answer> reply) {
        reply.accept(new ServerAnswer.Done());
        env.eras().heard(new Era(begun, true));
    }

    /** Once all that was asked of the disk is done, which covers the first copy of a repeated request. */
    private void answer(boolean inOrder, Consumer<Answer> reply) {
        if (inOrder) {
            answerAfter(env, server, lastStep, reply);
        } else {
            reply.accept(interrupted(server));
        }
    }

    static Answer interrupted(String server) {
        return refusal(server + " has been restarted, or another restore has begun there");
    }

    static void answerAfter(Env env, String server, CompletableFuture<?> write, Consumer<Answer> reply) {
        var _ = write.whenComplete((_, failure) -> env.execute(
                () -> reply.accept(failure == null ? new ServerAnswer.Done() : refusal(describe(server, failure)))));
    }

    private static String describe(String server, Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return server + " cannot write its restored data: " + cause.getMessage();
    }

    private static Answer refusal(String why) {
        return new ServerAnswer.Refused(Problem.CONFLICT, why);
    }
}
