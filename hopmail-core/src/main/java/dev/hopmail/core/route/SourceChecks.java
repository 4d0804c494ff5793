package dev.hopmail.core.route;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.source.SourceLetter;
import org.jspecify.annotations.Nullable;

/** What a source's records must pass where they enter the cluster. */
public final class SourceChecks {
    private SourceChecks() {}

    /** Links join one era only, so records that enter in the right one are judged in it. */
    static ServerAnswer.@Nullable Refused refusal(
            Identity caller, AgentRequest.Ingest ingest, Era era, Topology topology) {
        // Agents keep a removed host's positions, so this client's records could pass for duplicates.
        if (caller.may(Identity.Role.READ) && topology.removedHost(caller.name())) {
            return new ServerAnswer.Refused(
                    Problem.DENIED,
                    caller.name()
                            + " was a host's name, and its sources are that host's; give this client another name");
        }
        if (!caller.owns(Limits.checkName("a source's", ingest.source()))) {
            return new ServerAnswer.Refused(
                    Problem.DENIED,
                    "the sources of %1$s are named %1$s or %1$s/NAME, not %2$s"
                            .formatted(caller.name(), ingest.source()));
        }
        if (ingest.era() != era.number()) {
            return new ServerAnswer.Refused(
                    Problem.WENT_BACK,
                    "the cluster is in era " + era.number() + ", not " + ingest.era()
                            + ", and may lack records that were settled before it was restored");
        }
        if (ingest.letters().size() > AgentRequest.Ingest.MOST_LETTERS) {
            throw new IllegalArgumentException(
                    "one call takes at most " + AgentRequest.Ingest.MOST_LETTERS + " records");
        }
        if (!ingest.createAs().isEmpty()) {
            Limits.checkText("a type's", ingest.createAs());
        }
        ingest.letters().forEach(SourceChecks::check);
        return null;
    }

    /** Throws {@link IllegalArgumentException} for a letter that can never be saved. */
    public static void check(SourceLetter letter) {
        Limits.checkSize(letter.payload());
        if (letter.position() < 0 || letter.micros() < 0) {
            throw new IllegalArgumentException("a record's position must be at least 0, and its time not before 1970");
        }
        Causes.checkTraceparent(letter.traceparent());
    }
}
