package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.step.MarkedMail;
import dev.hopmail.core.step.WaitNames;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a reply, a rejection or a return that is saved in time win over its question's time limit, however long it then waits.
 *
 * <p>Saving it stops the limit's timer, by moving that beyond any clock. A copy that was loaded earlier may still fire the
 * timer, and is fenced. So no mailbox is searched, and no other timer waits.
 */
public final class TimelyReplies {
    /** Added to a stopped timer's time. A handler can set none so late. */
    private static final long STOPPED = 1L << 62;

    private TimelyReplies() {}

    static void saved(Rules rules, Resident agent, StoredEntry entry) {
        if (entry.mayBeMarked() && Feature.TIMELY_REPLIES.existsAt(rules.format)) {
            Action.SetTimer limit = limitEndedBy(agent, entry.toEntry());
            if (limit != null && !isStopped(limit) && rules.micros <= limit.dueMicros()) {
                move(agent, limit, limit.dueMicros() + STOPPED);
            }
        }
    }

    /** Whether that input is a time limit which has been stopped. */
    static boolean overrules(Rules rules, Resident agent, Input.Kind kind, Name key) {
        return kind == Input.Kind.TIMER
                && key.length() > 0
                && key.array()[key.from()] == '@'
                && Feature.TIMELY_REPLIES.existsAt(rules.format)
                && isStopped(agent.memory().timer(key.toString()));
    }

    /** No turn will get that entry, so its wait must time out. No host may have a copy of the agent. */
    static void skipped(Resident agent, Entry entry) {
        Action.SetTimer limit = limitEndedBy(agent, entry);
        if (limit != null && isStopped(limit)) {
            move(agent, limit, dueMicros(limit));
        }
    }

    /** The same after a loss of any mail. */
    static void lostMail(Resident agent) {
        List<Action.SetTimer> stopped = agent.memory().timers().stream()
                .filter(TimelyReplies::isStopped)
                .toList();
        if (!stopped.isEmpty()) {
            Set<String> answered = agent.mailbox()
                    .entries()
                    .filter(StoredEntry::mayBeMarked)
                    .map(entry -> limitEndedBy(agent, entry.toEntry()))
                    .filter(Objects::nonNull)
                    .map(Action.SetTimer::name)
                    .collect(Collectors.toSet());
            stopped.stream()
                    .filter(limit -> !answered.contains(limit.name()))
                    .forEach(limit -> move(agent, limit, dueMicros(limit)));
        }
    }

    /** As its handler set it. */
    public static long dueMicros(Action.SetTimer timer) {
        return timer.dueMicros() - (isStopped(timer) ? STOPPED : 0);
    }

    private static boolean isStopped(Action.@Nullable SetTimer timer) {
        return timer != null && timer.dueMicros() >= STOPPED && WaitNames.isWait(timer.name());
    }

    private static Action.@Nullable SetTimer limitEndedBy(Resident agent, Entry entry) {
        String question = null;
        if (entry instanceof Entry.Letter letter && !letter.fromOutside()) {
            MarkedMail mail = MarkedMail.of(letter.payload());
            question = mail != null && mail.endsWait() ? mail.id() : null;
        } else if (entry instanceof Entry.Returned returned) {
            MarkedMail mail = MarkedMail.of(returned.undeliverable().payload());
            question = mail != null && mail.role() == MarkedMail.Role.QUESTION ? mail.id() : null;
        }
        return question == null ? null : agent.memory().timer(WaitNames.ofWait(question));
    }

    private static void move(Resident agent, Action.SetTimer timer, long dueMicros) {
        agent.memory().apply(new Action.SetTimer(timer.name(), dueMicros, timer.payload(), timer.cause()));
    }
}
