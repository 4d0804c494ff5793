package dev.hopmail.core.group;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.log.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** A leader's part in the operator's step after a restore. Until then a held leader's service does not lead. */
final class Hold {
    private final GroupContext<?> context;
    private final Service<?> service;
    private final ReplicatedLog log;
    private long resumedTerm;

    Hold(GroupContext<?> context, Service<?> service, ReplicatedLog log) {
        this.context = context;
        this.service = service;
        this.log = log;
    }

    Answer standing() {
        return new ServerAnswer.Standing(
                log.heldSince(),
                log.heldAfter(),
                log.restoreStamp(),
                context.env().micros(),
                log.status().mapVersion(),
                context.topology().map().version(),
                service.holdings());
    }

    /** Null while it is under way. The caller repeats its call until the next term's leader answers. */
    @Nullable
    Answer resume(ServerRequest.Resume resume) {
        if (log.heldSince() == 0) {
            return new ServerAnswer.Done();
        }
        if (log.heldSince() != resume.heldSince()) {
            return new ServerAnswer.Refused(Problem.CONFLICT, "a group has been held anew; repeat the command");
        }
        if (resumedTerm != log.term() && context.topology().map().version() >= resume.mapVersion()) {
            resumedTerm = log.term();
            if (resume.stamp() > 0) {
                service.restored(resume.stamp(), resume.quietMicros());
            }
            context.afterCommit(() -> log.release(resume.stamp()));
        }
        return null;
    }
}
