package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every member one question, by way of its server, for as long as answers keep coming. A fixed time would be either long whenever a
 * server is down, or too short for a new client's handshakes on a busy machine, which would then see all as down.
 */
final class RollCall<A> {
    private static final long FIRST_ANSWER_NANOS = 10_000_000_000L;
    /** For each that has yet to answer. When hundreds are silent, the caller's own line is the likelier cause. */
    private static final long SILENT_SERVER_NANOS = 100_000_000;

    private final Env env;
    private final Calls calls;
    private final Class<A> type;
    private final ServerRequest request;
    private final long startedAt;
    private final List<Attempt> asked = new ArrayList<>();
    private final List<A> accounts = new ArrayList<>();
    private final CompletableFuture<List<A>> result = new CompletableFuture<>();
    private int expected;
    private int ended;
    /** Why a server that runs gives no account. Without it, servers that wait for a restore, or refuse the caller, would all pass for down. */
    private @Nullable HopmailException standstill;

    private RollCall(Env env, Calls calls, ServerRequest request, Class<A> type) {
        this.request = request;
        this.type = type;
        this.env = env;
        this.calls = calls;
        this.startedAt = env.nanos();
    }

    /** On the client's thread only. */
    static CompletableFuture<List<MemberStatus>> take(Env env, Calls calls, ClusterMap map) {
        return take(env, calls, map, new ServerRequest.GetStatus(), MemberStatus.class)
                .thenApply(accounts -> accounts.stream()
                        .sorted(Comparator.comparingInt(MemberStatus::group).thenComparing(MemberStatus::server))
                        .toList());
    }

    static <A> CompletableFuture<List<A>> take(
            Env env, Calls calls, ClusterMap map, ServerRequest request, Class<A> type) {
        RollCall<A> roll = new RollCall<>(env, calls, request, type);
        Map<String, List<Integer>> groups = new LinkedHashMap<>();
        members(map)
                .forEach(member -> groups.computeIfAbsent(member.server(), _ -> new ArrayList<>())
                        .add(member.group()));
        roll.expected = groups.size();
        roll.finishIfQuiet(FIRST_ANSWER_NANOS);
        groups.forEach(roll::askServer);
        return roll.result;
    }

    private void askServer(String server, List<Integer> groups) {
        var question = new ServerRequest.AskMembers(groups, request instanceof ServerRequest.GetEvents);
        ask(server, Link.SUPERVISOR, question, answer -> {
            if (answer instanceof ServerAnswer.Accounts given && !result.isDone()) {
                Stream.concat(given.statuses().stream(), given.events().stream())
                        .forEach(this::note);
                List<Integer> slow = groups.stream()
                        .filter(group -> !given.groups().contains(group))
                        .toList();
                expected += slow.size();
                slow.forEach(group -> ask(server, group, request, this::note));
            }
        });
    }

    private void ask(String server, int group, ServerRequest question, Consumer<@Nullable Answer> then) {
        Attempt call = calls.to(new Attempt.OneMember(server, group), question);
        asked.add(call);
        var _ = calls.start(call).whenComplete((answer, failure) -> {
            if (group == Link.SUPERVISOR
                    && failure instanceof HopmailException refusal
                    && (refusal.problem() == Problem.CONFLICT || refusal.problem() == Problem.DENIED)) {
                standstill = refusal;
            }
            then.accept(answer);
            callEnded();
        });
    }

    /** With those that are leaving, since one may still lead. */
    static List<Attempt.OneMember> members(ClusterMap map) {
        return map.groups().stream()
                .flatMap(group -> Stream.concat(group.members().stream(), group.leaving().stream())
                        .map(server -> new Attempt.OneMember(server, group.id())))
                .toList();
    }

    private void note(@Nullable Answer answer) {
        if (type.isInstance(answer)) {
            accounts.add(type.cast(answer));
        }
    }

    private void callEnded() {
        if (++ended == expected) {
            finish();
        } else {
            // The slower the others have been, the longer the rest are given.
            long patience = Math.max(2 * (env.nanos() - startedAt), (expected - ended) * SILENT_SERVER_NANOS);
            finishIfQuiet(Math.clamp(patience, ClientNode.STATUS_QUIET.toNanos(), FIRST_ANSWER_NANOS));
        }
    }

    private void finishIfQuiet(long nanos) {
        int endedSoFar = ended;
        env.schedule(nanos, () -> {
            if (ended == endedSoFar) {
                finish();
            }
        });
    }

    private void finish() {
        asked.forEach(calls::cancel);
        if (standstill != null && accounts.isEmpty()) {
            result.completeExceptionally(standstill);
        } else {
            result.complete(List.copyOf(accounts));
        }
    }
}
