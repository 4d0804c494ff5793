package dev.hopmail.core.mail;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Cause;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Cause} as it travels with mail, timers, hops and effects. It is text, which only hosts and readers look into.
 * A traceparent alone is a cause with no steps yet.
 *
 * <pre>
 * cause = traceparent or nothing, (newline, step)*
 * step  = number, tab, milliseconds, tab, agent, tab, input, tab, reason
 * </pre>
 */
public final class Causes {
    public static final int MOST_CHARS = 2_000;

    static final int KEPT_STEPS = 12;

    /** After so many steps with no new reason it ends, or a heartbeat would carry it for ever. */
    static final int LIFE_STEPS = 64;

    private static final Pattern STEP =
            Pattern.compile("\\n(\\d{1,15})\\t(\\d{1,15})\\t([^\\t]*)\\t([^\\t]*)\\t([^\\n]*)");

    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cs}]");

    private Causes() {}

    /** Any text as a step's reason. It often quotes a message or an error, and refusing that would stop the turn's command. */
    public static String fitReason(@Nullable String text) {
        if (text == null || text.isEmpty()) {
            return "no reason given";
        }
        int last = Limits.NAME_CHARS - 1;
        String cut = text.length() <= Limits.NAME_CHARS
                ? text
                : text.substring(0, Character.isLowSurrogate(text.charAt(last)) ? last - 1 : last) + "…";
        return UNPRINTABLE.matcher(cut).replaceAll(" ");
    }

    public static @Nullable String traceparent(@Nullable String cause) {
        int end = cause == null ? -1 : cause.indexOf('\n');
        if (cause == null || end < 0) {
            return cause;
        }
        return end == 0 ? null : cause.substring(0, end);
    }

    /** Refuses a client's traceparent that is too long, or that would pass for steps. */
    public static void checkTraceparent(@Nullable String traceparent) {
        if (traceparent != null && (traceparent.length() > Limits.NAME_CHARS || traceparent.indexOf('\n') >= 0)) {
            throw new IllegalArgumentException(
                    "the traceparent is over " + Limits.NAME_CHARS + " characters, or over one line");
        }
    }

    /** Passes over whatever is no step, since a host's key may be stolen. */
    public static Cause decode(String cause) {
        return new Cause(
                traceparent(cause),
                STEP.matcher(cause)
                        .results()
                        .map(step -> new Cause.Step(
                                Long.parseLong(step.group(1)),
                                step.group(3),
                                step.group(4),
                                Instant.ofEpochMilli(Long.parseLong(step.group(2))),
                                step.group(5)))
                        .toList());
    }

    /** The cause of what a turn does, given that of its input. Null if there is none, or it ends here. */
    public static @Nullable String extend(
            @Nullable String cause, String agent, String input, Instant time, String reason) {
        List<Cause.Step> steps =
                new ArrayList<>(cause == null ? List.of() : decode(cause).steps());
        long number = steps.isEmpty() ? 1 : steps.getLast().number() + 1;
        if (reason.isEmpty() && (cause == null || number - lastReasoned(steps) >= LIFE_STEPS)) {
            return null;
        }
        steps.add(new Cause.Step(number, agent, input.replace('\t', ' ').replace('\n', ' '), time, reason));
        String text = encode(traceparent(cause), steps);
        while (steps.size() > KEPT_STEPS || (text.length() > MOST_CHARS && steps.size() > 2)) {
            steps.remove(leastTelling(steps));
            text = encode(traceparent(cause), steps);
        }
        // Two honest steps always fit. Forged ones must not fail their receiver's turn.
        return text.length() > MOST_CHARS ? null : text;
    }

    private static long lastReasoned(List<Cause.Step> steps) {
        return steps.stream()
                .filter(step -> !step.reason().isEmpty())
                .mapToLong(Cause.Step::number)
                .max()
                .orElse(1);
    }

    private static int leastTelling(List<Cause.Step> steps) {
        return IntStream.range(1, steps.size() - 1)
                .filter(i -> steps.get(i).reason().isEmpty())
                .findFirst()
                .orElse(1);
    }

    private static String encode(@Nullable String traceparent, List<Cause.Step> steps) {
        StringBuilder text = new StringBuilder(Objects.requireNonNullElse(traceparent, ""));
        for (Cause.Step step : steps) {
            text.append('\n')
                    .append(step.number())
                    .append('\t')
                    .append(step.time().toEpochMilli());
            text.append('\t').append(step.agent()).append('\t').append(step.input());
            text.append('\t').append(step.reason());
        }
        return text.toString();
    }
}
