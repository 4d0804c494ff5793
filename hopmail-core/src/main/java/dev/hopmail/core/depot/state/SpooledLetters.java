package dev.hopmail.core.depot.state;

import dev.hopmail.api.EventGap;
import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.EventTail;
import dev.hopmail.core.source.Sighting;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.source.TailMatcher;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Leaves out those letters of one call that another spool has brought. Letters have sightings only from level 9. */
final class SpooledLetters {
    private final AgentRequest.Ingest ingest;
    private final @Nullable EventTail before;
    private @Nullable TailMatcher matcher;

    SpooledLetters(AgentRequest.Ingest ingest, @Nullable SourceMark mark) {
        this.ingest = ingest;
        before = mark == null ? null : mark.tail();
    }

    /** For a letter whose position is new: what the agent gets for it, if anything. */
    @Nullable
    Payload payloadOf(SourceLetter letter, long nowMicros) {
        Sighting sighting = letter.sighting();
        if (sighting == null) {
            return letter.payload();
        }
        if (matcher == null) {
            matcher = new TailMatcher(
                    Objects.requireNonNullElse(before, EventTail.NONE),
                    ingest.declaration().formerName().split("/", 2)[0],
                    ingest.declaration().epoch().boot());
        }
        return switch (matcher.judge(sighting, letter.micros(), nowMicros)) {
            case NEW -> letter.payload();
            case LEFT_OUT -> null;
            case DOUBTFUL -> Payload.of(new EventGap(DeviceNames.deviceOf(ingest.source()), 0, TailMatcher.CAUSE));
        };
    }

    @Nullable
    EventTail tail() {
        return matcher == null ? before : matcher.tail();
    }
}
