package dev.hopmail.core.route;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.source.SourceLetter;
import org.jspecify.annotations.Nullable;

/** What a source's records must pass where they enter the cluster. */
public final class SourceChecks {
    private SourceChecks() {}

    /** Links join one era only, so records that enter in the right one are judged in it. */
    static ServerAnswer.@Nullable Refused refusal(
            Identity caller, AgentRequest.Ingest ingest, Era era, Topology topology) {
        String source = Limits.checkName("a source's", ingest.source());
        Declaration declared = ingest.declaration();
        declared.epoch().check();
        if (!declared.formerName().isEmpty()
                && !(caller.role() == Identity.Role.HOST
                        && caller.owns(Limits.checkName("a source's", declared.formerName())))) {
            throw new IllegalArgumentException("only a host's own events have a former name");
        }
        if (caller.role() == Identity.Role.HOST
                && ingest.declared() != null
                && declared.formerName().isEmpty()) {
            return new ServerAnswer.Refused(
                    Problem.OVERLOADED, caller.name() + " has not heard of the cluster's level yet");
        }
        // Agents keep a removed host's positions, so this client's records could pass for duplicates.
        if (caller.isClient() && topology.removedHost(caller.name())) {
            return new ServerAnswer.Refused(
                    Problem.DENIED,
                    caller.name()
                            + " was a host's name, and its sources are that host's; give this client another name");
        }
        if (!caller.owns(source) && !isGranted(caller, source, topology) && !needsRegister(caller, source, topology)) {
            return new ServerAnswer.Refused(
                    Problem.DENIED,
                    "the sources of %1$s are named %1$s or %1$s/NAME, not %2$s; an admin can allow that with: hopmail allow %1$s --source %3$s"
                            .formatted(caller.name(), source, source.split("/", 2)[0]));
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
        if (ingest.declared() == null) {
            return undeclared(source);
        }
        return null;
    }

    /** It settles no record, so each can be sent again once its source is declared. */
    public static ServerAnswer.Refused undeclared(String source) {
        return new ServerAnswer.Refused(
                Problem.CONFLICT,
                "the source " + source
                        + " has not declared how its positions go on, so a new record could pass for an old one;"
                        + " say that it never restarts (neverRestarts), or give its boot or epoch."
                        + "  A bridge of 0.6.0 must be upgraded. See docs/recipes/sources.md");
    }

    /** Its sender learns the level with this answer, and sends the records again with any declaration. */
    public static ServerAnswer.Refused sentBelowLevel8(String source) {
        return new ServerAnswer.Refused(
                Problem.CONFLICT,
                "the records of " + source + " were sent before the upgrade was finalised; send them again");
    }

    /** Whether only the device register can let that caller send under that name. A depot's leader asks it. */
    public static boolean needsRegister(Identity caller, String source, Topology topology) {
        return caller.role() == Identity.Role.HOST
                && !DeviceNames.deviceOf(source).isEmpty()
                && !isGranted(caller, source, topology);
    }

    private static boolean isGranted(Identity caller, String source, Topology topology) {
        return topology.grantsOf(caller.name()).anyMatch(grant -> grant.coversSource(caller.name(), source));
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
