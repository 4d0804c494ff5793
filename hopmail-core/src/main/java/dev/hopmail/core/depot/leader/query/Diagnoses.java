package dev.hopmail.core.depot.leader.query;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Diagnosis;
import dev.hopmail.client.Failure;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.depot.leader.mail.Transmission;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.Skips;
import dev.hopmail.core.depot.state.TimelyReplies;
import dev.hopmail.core.mail.ReceiverQueue;
import java.util.Comparator;
import java.util.List;

/** Tells an operator why an agent is stuck. */
final class Diagnoses {
    private static final int SHOWN = 50;

    private Diagnoses() {}

    static Diagnosis of(Resident agent) {
        Failure failure = Skips.current(agent);
        List<Diagnosis.PendingTimer> timers = agent.memory().timers().stream()
                .sorted(Comparator.comparingLong(TimelyReplies::dueMicros))
                .limit(SHOWN)
                .map(timer -> new Diagnosis.PendingTimer(timer.name(), TimelyReplies.dueMicros(timer)))
                .toList();
        List<Diagnosis.Receiver> receivers = agent.outbox().queues().stream()
                .sorted(Comparator.comparingInt(ReceiverQueue::size).reversed().thenComparing(ReceiverQueue::receiver))
                .limit(SHOWN)
                .map(queue -> new Diagnosis.Receiver(
                        queue.receiver(), queue.size(), queue.bytes(), Transmission.reason(queue)))
                .toList();
        List<Diagnosis.Command> commands = Census.shownEffects(agent, SHOWN)
                .map(effect -> command(
                        effect.act().id(agent.name, effect.number()),
                        effect.act().command()))
                .toList();
        List<Diagnosis.Skipped> skipped = agent.skipped.stream()
                .map(kept -> new Diagnosis.Skipped(
                        brief(kept.failure()), kept.micros(), kept.operator(), kept.entry() != null))
                .toList();
        return new Diagnosis(failure == null ? null : brief(failure), timers, receivers, commands, skipped);
    }

    private static Diagnosis.Command command(String effect, Payload command) {
        int bytes = command.bytes().length;
        return new Diagnosis.Command(effect, bytes, bytes <= Diagnosis.CONTENT_BYTES ? command : null);
    }

    private static Failure brief(Failure failure) {
        return failure.bytes() <= Diagnosis.CONTENT_BYTES
                ? failure
                : new Failure(failure.id(), failure.what(), failure.bytes(), null, failure.error());
    }

    /** The present failure or a skipped one, whole. */
    static Answer failure(Resident agent, String id) {
        Failure current = Skips.current(agent);
        if (current != null && current.id().equals(id)) {
            return new AgentAnswer.Failed(current);
        }
        Skips.Kept kept = Skips.kept(agent, id);
        return kept != null
                ? new AgentAnswer.Failed(kept.failure())
                : new ServerAnswer.Refused(
                        Problem.CONFLICT,
                        agent.name + " is not paused on that, and keeps no skipped message with that id");
    }
}
