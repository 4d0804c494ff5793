package dev.hopmail.core.depot.state;

import dev.hopmail.api.EventGap;
import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.EventTail;
import dev.hopmail.core.source.Feeder;
import dev.hopmail.core.source.Sighting;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.source.TailMatcher;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out those letters of one call that another spool has brought or overtaken, and tells the agent when its device has
 * changed host. Letters have sightings only from level 9.
 */
final class SpooledLetters {
    private static final String MOVED =
            "the device has gone to another host, and its last host's spool may have had more";
    private static final String LACKING = "the host that brings the next event may lack some before it";
    private static final String REMOVED = "its host has been removed, and that host's spool may have had more";

    private final AgentRequest.Ingest ingest;
    private final @Nullable EventTail before;
    private @Nullable TailMatcher matcher;
    private @Nullable Feeder feeder;
    private boolean gapDue;

    SpooledLetters(AgentRequest.Ingest ingest, @Nullable SourceMark mark) {
        this.ingest = ingest;
        before = mark == null ? null : mark.tail();
        feeder = mark == null ? null : mark.feeder();
    }

    private String host() {
        return ingest.declaration().formerName().split("/", 2)[0];
    }

    private Feeder fedFromHere() {
        return Objects.requireNonNullElse(feeder, Feeder.NONE).fedBy(host(), ingest.declaration());
    }

    /** Null for a spool's notice. */
    private static @Nullable Sighting eventOf(SourceLetter letter) {
        return Sighting.OF_REFUSAL.equals(letter.sighting()) ? null : letter.sighting();
    }

    /** For a letter whose position is new. */
    boolean isOvertaken(SourceLetter letter, long nowMicros) {
        Sighting sighting = eventOf(letter);
        return feeder != null && sighting != null && fedFromHere().hasOvertaken(sighting, nowMicros);
    }

    /** Notes a letter that is saved. Gives the gap that must come before {@code payload}, which is what the agent gets for it. */
    @Nullable
    Payload gapBefore(SourceLetter letter, @Nullable Payload payload, long nowMicros) {
        Sighting sighting = eventOf(letter);
        if (feeder == null && sighting == null) {
            return null;
        }
        boolean moved = feeder != null
                && (feeder.handsOverTo(host(), ingest.declaration().standby())
                        || feeder.mayHaveBeenAway(host(), ingest.declaration()));
        feeder = sighting == null ? fedFromHere() : fedFromHere().delivered(sighting, nowMicros);
        if (!moved && !gapDue) {
            return null;
        }
        gapDue = false;
        Payload gap = gap(ingest.source(), moved ? MOVED : LACKING);
        return payload != null && payload.kind().equals(gap.kind()) ? null : gap;
    }

    private static Payload gap(String source, String cause) {
        return Payload.of(new EventGap(DeviceNames.deviceOf(source), 0, cause));
    }

    /** Tells the agent, unless it has heard that already, or that the device has left that host. */
    static void hostRemoved(Rules rules, DepotRecord.EndSpool end) {
        Resident agent = rules.state.agent(end.agent());
        SourceMark mark = agent == null ? null : agent.sources.get(end.source());
        Feeder last = mark == null ? null : mark.feeder();
        boolean due = last == null ? end.host().isEmpty() : last.hosts().contains(end.host());
        if (agent != null && mark != null && due) {
            Feeder next = last == null ? Feeder.NONE : last.removed(end.host());
            rules.state.edit(agent);
            agent.markSource(end.source(), SourceMark.of(mark.current(), mark.tail(), next));
            if (!agent.mailbox().closed()) {
                rules.save(
                        agent,
                        new Entry.Letter(
                                "@" + end.source(),
                                agent.mailbox().nextNumber(),
                                rules.micros,
                                gap(end.source(), REMOVED),
                                null));
            }
            rules.state.recount(agent);
        }
    }

    @Nullable
    Feeder feeder() {
        return feeder;
    }

    /** For a letter whose position is new: what the agent gets for it, if anything. */
    @Nullable
    Payload payloadOf(SourceLetter letter, long nowMicros) {
        if (before != null && ingest.declaration().onlyAfterJump()) {
            // The notice with which a new spool begins.
            matcher().spoolIsNew();
        }
        Sighting sighting = eventOf(letter);
        if (sighting == null) {
            if (letter.sighting() != null) {
                matcher().spoolHasRefused(nowMicros);
            }
            if (before != null || matcher != null) {
                matcher().spoolHasGap();
            }
            return letter.payload();
        }
        boolean shared = feeder != null && ingest.declaration().hasStandby();
        TailMatcher.Verdict verdict = matcher().judge(sighting, letter.micros(), nowMicros, shared);
        gapDue = verdict == TailMatcher.Verdict.NEW_AFTER_GAP;
        return switch (verdict) {
            case NEW, NEW_AFTER_GAP -> letter.payload();
            case LEFT_OUT -> null;
            case DOUBTFUL -> gap(ingest.source(), TailMatcher.CAUSE);
        };
    }

    private TailMatcher matcher() {
        if (matcher == null) {
            matcher = new TailMatcher(
                    Objects.requireNonNullElse(before, EventTail.NONE),
                    host(),
                    ingest.declaration().epoch().boot(),
                    ingest.declaration().standby());
        }
        return matcher;
    }

    @Nullable
    EventTail tail() {
        return matcher == null ? before : matcher.tail();
    }
}
