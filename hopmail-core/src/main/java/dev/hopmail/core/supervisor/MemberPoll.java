package dev.hopmail.core.supervisor;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.node.Env;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Puts one question to several of a server's members, so that a client needs one link to the server and not one to each. */
final class MemberPoll {
    /** A member that is busy for longer must not hold up the others' answers. Its client asks it directly. */
    private static final long PATIENCE_NANOS = 400_000_000;

    private final Set<Integer> awaited;
    private final Consumer<Answer> reply;
    private final ServerAnswer.Accounts accounts =
            new ServerAnswer.Accounts(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    private boolean finished;

    private MemberPoll(Set<Integer> awaited, Consumer<Answer> reply) {
        this.awaited = awaited;
        this.reply = reply;
    }

    static void take(
            Env env, Members members, Set<Integer> running, ServerRequest.AskMembers request, Consumer<Answer> reply) {
        List<Integer> groups =
                request.groups().stream().filter(running::contains).distinct().toList();
        MemberPoll poll = new MemberPoll(new HashSet<>(groups), reply);
        for (int group : groups) {
            members.visit(
                    group,
                    member -> member.account(request.events(), answer -> env.execute(() -> poll.heard(group, answer))));
        }
        env.schedule(groups.isEmpty() ? 0 : PATIENCE_NANOS, poll::finish);
    }

    private void heard(int group, Answer answer) {
        if (finished || !awaited.remove(group)) {
            return;
        }
        accounts.groups().add(group);
        if (answer instanceof ServerAnswer.MemberStatus status) {
            accounts.statuses().add(status);
        } else {
            accounts.events().add((ServerAnswer.Events) answer);
        }
        if (awaited.isEmpty()) {
            finish();
        }
    }

    private void finish() {
        if (!finished) {
            finished = true;
            reply.accept(accounts);
        }
    }
}
