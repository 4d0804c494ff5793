package dev.hopmail.core.depot.state;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Failure;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names what an agent has failed on, drops exactly that, and keeps it to be read or sent again. */
public final class Skips {
    /**
     * Something that was skipped.
     *
     * @param entry what {@link #resend} would save: null for a timer or an arrival, and once it has been sent again
     * @param content that of a skipped thing without an {@code entry}
     */
    public record Kept(
            String id,
            String what,
            @Nullable Entry entry,
            @Nullable Payload content,
            String error,
            long micros,
            String operator,
            boolean resent) {
        public Failure failure() {
            return describe(id, what, entry == null ? content : contentOf(entry), error);
        }
    }

    private static final int MOST_WITH_MARKS = 1_024;

    private Skips() {}

    /** What the agent is paused on, if anything. */
    public static @Nullable Failure current(Resident agent) {
        Input input = agent.health.failed();
        if (!agent.health.isPaused() || input == null || !agent.has(input)) {
            return null;
        }
        StoredEntry stored = input.kind() == Input.Kind.ENTRY ? agent.mailbox().oldestFrom(input.key()) : null;
        Entry entry = stored == null ? null : stored.toEntry();
        Action.SetTimer timer =
                input.kind() == Input.Kind.TIMER ? agent.memory().timer(input.key()) : null;
        return describe(
                id(agent, input),
                entry instanceof Entry.Notice notice ? what(notice) : input.describe(),
                timer != null ? timer.payload() : contentOf(entry),
                agent.health.paused());
    }

    // A timer's name and an arrival come again, but only after a turn or a hop.
    private static String id(Resident agent, Input input) {
        long occasion = switch (input.kind()) {
            case ENTRY -> input.seq();
            case TIMER -> agent.turns;
            case ARRIVAL -> agent.arrivedAs;
        };
        String identity = input.kind() + "\n" + occasion + "\n" + input.key();
        return HexFormat.of()
                .toHexDigits(Digests.ofBytes(new Payload(agent.name, identity.getBytes(StandardCharsets.UTF_8))));
    }

    private static String what(Entry.Notice notice) {
        return switch (notice) {
            case Entry.HopFailed failed ->
                "the notice of a failed hop to " + failed.failure().host();
            case Entry.ReadEnded ended -> "the reading of " + ended.reading().device();
            case Entry.EffectEnded ended ->
                "the outcome of the effect " + ended.outcome().id();
            case Entry.Returned returned ->
                "mail returned from " + returned.undeliverable().receiver();
        };
    }

    private static @Nullable Payload contentOf(@Nullable Entry entry) {
        return entry instanceof Entry.Letter letter
                ? letter.payload()
                : entry instanceof Entry.Returned returned
                        ? returned.undeliverable().payload()
                        : null;
    }

    private static Failure describe(String id, String what, @Nullable Payload content, String error) {
        return new Failure(id, what, content == null ? 0 : content.bytes().length, content, error);
    }

    public static @Nullable Kept kept(Resident agent, String id) {
        return agent.skipped.stream()
                .filter(kept -> kept.id().equals(id))
                .findAny()
                .orElse(null);
    }

    /** Whether an operator has brought back that entry, after it was skipped. */
    static boolean wasResent(Resident agent, Input input) {
        return !agent.skipped.isEmpty() && kept(agent, id(agent, input)) != null;
    }

    /** Takes the {@link #current} failure's input from the agent. */
    static void skip(Rules rules, Resident agent, Failure failure, Input input, String operator) {
        Entry entry = agent.consume(input);
        if (entry != null) {
            agent.reached(entry.sender(), entry.seq(), OutsideLane.Stage.SKIPPED, null);
            TimelyReplies.skipped(agent, entry);
        }
        List<Kept> all = new ArrayList<>(agent.skipped);
        all.removeIf(earlier -> earlier.id().equals(failure.id()));
        all.add(new Kept(
                failure.id(),
                failure.what(),
                entry,
                entry == null ? failure.content() : null,
                failure.error(),
                rules.micros,
                operator,
                false));
        keepLatest(rules, agent, all);
    }

    /** Drops the oldest. One that was sent again leaves its mark while it may wait, or its sender would pass for its backer. */
    private static void keepLatest(Rules rules, Resident agent, List<Kept> all) {
        boolean mayWait =
                Feature.ONE_VERDICT.existsAt(rules.format) && agent.mailbox().waiting() > 0;
        List<Kept> marks = new ArrayList<>();
        while (all.size() > Limits.SKIPPED_MESSAGES || bytes(all) > Limits.SKIPPED_BYTES) {
            Kept oldest = all.removeFirst();
            if (mayWait && oldest.resent()) {
                marks.add(
                        new Kept(oldest.id(), oldest.what(), null, null, "", oldest.micros(), oldest.operator(), true));
            }
        }
        marks.addAll(all);
        agent.keepSkipped(List.copyOf(marks));
    }

    /** Whether no more may be sent again until its mailbox has been empty. */
    static boolean hasTooManyMarks(Resident agent) {
        return agent.skipped.size() > MOST_WITH_MARKS && agent.mailbox().waiting() > 0;
    }

    /** Saves a skipped entry at the end of the mailbox, and marks it so that a repeat saves no second one. */
    static void resend(Rules rules, Resident agent, Kept kept, Entry entry) {
        Kept sent = new Kept(
                kept.id(), kept.what(), null, contentOf(entry), kept.error(), kept.micros(), kept.operator(), true);
        agent.skipped = agent.skipped.stream()
                .map(each -> each.id().equals(kept.id()) ? sent : each)
                .toList();
        if (Feature.ONE_VERDICT.existsAt(rules.format) && agent.mailbox().waiting() == 0) {
            // The older marks are of mail that has been handled.
            agent.keepSkipped(List.copyOf(agent.skipped.subList(
                    Math.max(0, agent.skipped.size() - Limits.SKIPPED_MESSAGES), agent.skipped.size())));
        }
        agent.reached(entry.sender(), entry.seq(), OutsideLane.Stage.WAITING, null);
        rules.save(agent, entry);
    }

    static long bytes(List<Kept> skipped) {
        return skipped.isEmpty()
                ? 0
                : skipped.stream().mapToLong(kept -> kept.failure().bytes()).sum();
    }
}
