package dev.hopmail.core.host;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.mail.Recall;
import dev.hopmail.core.step.MarkedMail;
import dev.hopmail.core.step.WaitNames;
import dev.hopmail.core.uplink.Action;
import java.nio.charset.StandardCharsets;

/** Gives each input that could end a wait to that wait, and otherwise to its usual handler or to nobody. */
final class WaitEndings {
    private WaitEndings() {}

    static void replied(LiveTurn turn, MarkedMail reply) {
        if (reply.role() == MarkedMail.Role.ANSWER) {
            endQuestion(turn, reply.id(), Answer.Status.OK, Copies.of(reply.payload()), "");
        } else {
            String reason = new String(reply.payload().bytes(), StandardCharsets.UTF_8);
            endQuestion(turn, reply.id(), Answer.Status.REJECTED, Payload.EMPTY, reason);
        }
    }

    /** An answer that comes back is dropped, since its asker has retired, unless an operator has recalled it. */
    static void returned(LiveTurn turn, Agent agent, Undeliverable mail) {
        MarkedMail marked = MarkedMail.of(mail.payload());
        if (marked == null) {
            agent.onUndeliverable(turn, mail);
        } else if (marked.role() == MarkedMail.Role.PLAIN
                || (marked.role() == MarkedMail.Role.ANSWER && mail.reason().equals(Recall.REASON))) {
            agent.onUndeliverable(turn, new Undeliverable(mail.receiver(), marked.payload(), mail.reason()));
        } else if (marked.role() == MarkedMail.Role.QUESTION) {
            endQuestion(turn, marked.id(), Answer.Status.RETURNED, Payload.EMPTY, mail.reason());
        }
    }

    private static void endQuestion(LiveTurn turn, String id, Answer.Status status, Payload value, String detail) {
        Action.SetTimer timer = turn.memory().timer(WaitNames.ofWait(id));
        if (timer != null) {
            turn.endingWait().answer(timer, asked -> new Answer(id, asked, status, value, detail));
        }
    }

    static void read(LiveTurn turn, Agent agent, DeviceReading reading) {
        String key = WaitNames.ofWait(reading.id());
        if (turn.memory().value(key) == null) {
            agent.onReading(turn, reading);
            return;
        }
        Answer.Status status = switch (reading.status()) {
            case ANSWERED -> Answer.Status.OK;
            case REFUSED -> Answer.Status.REFUSED;
            case EXPIRED -> Answer.Status.EXPIRED;
        };
        turn.endingWait()
                .reading(key, new Answer(reading.id(), reading.device(), status, reading.value(), reading.detail()));
    }

    /** An unknown outcome ends its wait, so the operator's resolution is for {@link Agent#onOutcome}, once the step has run. */
    static void ended(LiveTurn turn, Agent agent, Outcome outcome) {
        String key = WaitNames.ofWait(outcome.id());
        Answer.Status status = switch (outcome.status()) {
            case CONFIRMED -> Answer.Status.OK;
            case REFUSED -> Answer.Status.REFUSED;
            case EXPIRED -> Answer.Status.EXPIRED;
            case UNKNOWN -> Answer.Status.UNKNOWN;
        };
        Answer answer = new Answer(outcome.id(), outcome.device(), status, Payload.EMPTY, outcome.detail());
        if (turn.memory().value(key) != null) {
            turn.endingWait().answer(key, answer);
        } else if (!turn.waits().replaceUnknown(answer)) {
            agent.onOutcome(turn, outcome);
        }
    }
}
