package dev.hopmail.core.group;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.source.Gap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Notices records that a leader sees refused again and again or is told of, and counters that jump. Both happen where no status looks. */
public final class SourceWaits {
    private static final long LONG_NANOS = 30_000_000_000L;
    /** Well over a sender's longest pause between two attempts. */
    private static final long QUIET_NANOS = 15_000_000_000L;

    private static final long LONGEST_CALL_MICROS = 600_000_000;
    private static final long GAP_NANOS = 3_600_000_000_000L;

    private static final int MOST_KEPT = 4_096;
    private static final int MOST_ALERTS = 20;

    public record Line(String source, String agent) {}

    private record Call(long session, long id) {}

    /** {@code teller} is the caller who said so, or empty if this leader saw the refusal. */
    private record Wait(Line line, long since, long latest, long until, String teller, String reason) {}

    private record Jump(Gap gap, long nanos) {}

    private final Env env;
    private final SequencedMap<Call, Line> calls = new LinkedHashMap<>();
    /** The one that has been quiet for longest is first. */
    private final SequencedMap<Line, Wait> waits = new LinkedHashMap<>();

    /** The oldest is first. */
    private final SequencedMap<Line, Jump> jumps = new LinkedHashMap<>();

    SourceWaits(Env env) {
        this.env = env;
    }

    public void asked(long session, long id, Line line) {
        calls.put(new Call(session, id), line);
        if (calls.size() > MOST_KEPT) {
            calls.pollFirstEntry();
        }
    }

    public void answered(long session, long id, Answer answer) {
        Line line = calls.isEmpty() ? null : calls.remove(new Call(session, id));
        if (line == null) {
            return;
        }
        switch (answer) {
            case ServerAnswer.Refused refusal -> refused(line, refusal);
            case AgentAnswer.CopyRefused copy -> refused(line, copy.refusal());
            case AgentAnswer.Ingested ingested -> {
                if (!ingested.gaps().isEmpty()) {
                    jumped(line, ingested.gaps().getLast());
                }
                ServerAnswer.Refused hindrance = ingested.hindrance();
                if (hindrance != null && ingested.fates().isEmpty()) {
                    refused(line, hindrance);
                } else {
                    waits.remove(line);
                }
            }
            default -> {}
        }
    }

    private void jumped(Line line, Gap gap) {
        jumps.putLast(line, new Jump(gap, env.nanos()));
        if (jumps.size() > MOST_ALERTS) {
            jumps.pollFirstEntry();
        }
    }

    public void refused(Line line, ServerAnswer.Refused refusal) {
        note(line, 0, "", refusal.detail());
    }

    /** A sender's own word, since no leader may have seen its records. */
    Answer told(Identity caller, ServerRequest.RecordsWait word) {
        Line line = new Line(word.source(), word.agent());
        try {
            Limits.checkName("a source's", word.source());
            Limits.checkName("an agent's", word.agent());
        } catch (IllegalArgumentException breach) {
            return new ServerAnswer.Refused(Problem.INVALID, String.valueOf(breach.getMessage()));
        }
        if (word.waitedMicros() > 0) {
            note(
                    line,
                    Math.min(word.waitedMicros(), LONGEST_CALL_MICROS) * 1_000,
                    caller.name(),
                    caller.name() + " says so. Check its way to the servers of that agent's depot");
        } else {
            waits.computeIfPresent(line, (_, wait) -> wait.teller().equals(caller.name()) ? null : wait);
        }
        return new ServerAnswer.Done();
    }

    /** {@code callNanos} is how long the attempt took, and so how long the next may. */
    private void note(Line line, long callNanos, String teller, String reason) {
        dropQuiet();
        long now = env.nanos();
        Wait before = waits.remove(line);
        long since = before == null || now - before.until() > 0 ? now - callNanos : before.since();
        if (waits.size() < MOST_KEPT) {
            waits.put(line, new Wait(line, since, now, now + callNanos + QUIET_NANOS, teller, reason));
        }
    }

    private void dropQuiet() {
        while (!waits.isEmpty() && env.nanos() - waits.firstEntry().getValue().until() > 0) {
            waits.pollFirstEntry();
        }
    }

    List<DepotStatus.Alert> alerts() {
        jumps.values().removeIf(jump -> env.nanos() - jump.nanos() > GAP_NANOS);
        Stream<DepotStatus.Alert> gaps = jumps.entrySet().stream()
                .map(each -> new DepotStatus.Alert(
                        "source-gap",
                        each.getKey().agent(),
                        "the counter of " + each.getKey().source() + " has jumped over "
                                + each.getValue().gap().text()));
        return Stream.concat(waitAlerts(), gaps).toList();
    }

    private Stream<DepotStatus.Alert> waitAlerts() {
        waits.values().removeIf(wait -> env.nanos() - wait.until() > 0);
        return waits.values().stream()
                .filter(wait -> wait.latest() - wait.since() >= LONG_NANOS)
                .sorted(Comparator.comparingLong(Wait::since))
                .limit(MOST_ALERTS)
                .map(wait -> new DepotStatus.Alert(
                        "source-waits",
                        wait.line().agent(),
                        "the records of " + wait.line().source()
                                + (wait.teller().isEmpty() ? " have been refused for " : " have had no answer for ")
                                + TimeUnit.NANOSECONDS.toSeconds(wait.latest() - wait.since()) + " s: "
                                + wait.reason()));
    }
}
