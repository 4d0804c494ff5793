package dev.hopmail.verify.evidence;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.hopmail.client.Receipt;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Flood;
import dev.hopmail.verify.agent.Step;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The record of one run. Times are microseconds since its start, all from the one clock of the recording process.
 *
 * @param histories the steps in each lasting agent's state, read after the faults had ended
 * @param endings for each agent, empty if it came to rest, or else what it was still waiting for
 * @param wrongClocks when a fault had clocks jump
 * @param blackouts when a fault had every server stopped
 * @param calm when every server answered promptly, and no group had an election
 * @param goodput measured only in a run with overload, as are {@code flows}
 * @param faults what was done to the cluster, for people to read
 * @param restored null unless the run was backed up and restored
 */
public record Evidence(
        List<Send> sends,
        List<Sighting> sightings,
        List<Operation> operations,
        List<Guard> guards,
        Map<String, List<Step>> histories,
        Map<String, String> endings,
        List<Move> moves,
        List<Span> wrongClocks,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Span> blackouts,
        List<Span> calm,
        List<Goodput> goodput,
        List<Flow> flows,
        List<String> faults,
        @Nullable Restored restored) {
    /**
     * The histories in a cluster that was restored from a backup of the run.
     *
     * @param began when the backup did
     * @param atCut read before any host ran there
     * @param afterwards read once each agent had worked off its mailbox
     */
    public record Restored(long began, Map<String, List<Step>> atCut, Map<String, List<Step>> afterwards) {}

    public Evidence with(Restored drill) {
        return new Evidence(
                sends,
                sightings,
                operations,
                guards,
                histories,
                endings,
                moves,
                wrongClocks,
                blackouts,
                calm,
                goodput,
                flows,
                faults,
                drill);
    }

    public enum Via {
        /** The Java client's {@code Sender}. */
        SENDER,
        /** The Java client's other calls. */
        JAVA,
        HTTP,
        /** As the first message of a new agent. */
        CREATION
    }

    /**
     * One message from outside, with the last word on it.
     *
     * @param order rises with each send
     */
    public record Send(
            Via via,
            String sender,
            String agent,
            Errand errand,
            long order,
            long end,
            Receipt.Status status,
            String problem) {
        public boolean acknowledged() {
            return status == Receipt.Status.SAVED || status == Receipt.Status.DUPLICATE;
        }
    }

    /**
     * An operator's move, with its times in milliseconds by the machine's clock.
     *
     * @param until when it was done or refused, or {@code Long.MAX_VALUE} if it got no answer
     */
    public record Move(String agent, String host, long from, long until, boolean done) {}

    public enum Look {
        READ,
        PEEK,
        LOCATE,
        INSPECT,
        REPLY
    }

    /**
     * An answer about an agent. A number that the answer did not give is -1.
     *
     * @param problem empty, or why there is no agent to show
     * @param count how many steps the agent had taken, by its own count
     * @param steps how many steps its state held
     * @param nonce that of its last step
     * @param errand the id that a reply answers, or else empty
     */
    public record Sighting(
            Via via,
            Look look,
            String agent,
            long start,
            long end,
            String problem,
            long incarnation,
            String host,
            int count,
            int steps,
            int nonce,
            String errand) {}

    public enum Reaction {
        ACTED,
        REFUSED,
        /** It knew the id, and gave its first answer again. */
        REPEATED,
        /** It had seen a later incarnation. */
        FENCED,
        /** It turned the attempt away, and kept nothing of it. */
        BUSY,
        /** It answered a read, with the operation's place in the list. */
        READ
    }

    /**
     * One command or read that reached a host's device. They are listed in order of arrival.
     *
     * @param millis when it arrived, in milliseconds since 1970
     * @param deadline the one that came with it, likewise, or 0
     * @param answered false if the device hung up instead
     */
    public record Operation(
            boolean storesIds,
            String host,
            String id,
            String agent,
            long incarnation,
            String device,
            String token,
            Reaction reaction,
            long millis,
            long deadline,
            boolean answered) {}

    /** In milliseconds since 1970. */
    public record Span(long from, long until) {}

    public enum Stage {
        USUAL_LOAD,
        FLOOD,
        FLOOD_AFTER_FAULTS,
        USUAL_LOAD_AFTER_FLOOD
    }

    /**
     * A few seconds of the agents that bear that stage's load.
     *
     * @param backlog the mail that waited for them at the end
     */
    public record Goodput(Stage stage, long turnsPerSecond, long backlog) {
        /** Half, since the two are measured minutes apart, on cores that others may share. A collapse is far below that. */
        public boolean regains(long before) {
            return 2 * turnsPerSecond >= before;
        }
    }

    /** The totals at both ends of a flood, once they had come to rest. */
    public record Flow(String source, Flood.Totals sent, Flood.Totals applied) {}

    /** Calls that have only one right answer. */
    public enum Trial {
        REPEAT,
        REUSED_NUMBER,
        SKIPPED_NUMBER,
        OLD_LANE,
        OLD_SENDER,
        REOPENING,
        /** The first send on a lane whose every opening was answered, so that nothing may have fenced it. */
        FRESH_LANE,
        /** Two errands were sent at once under one number. The subject lists them. */
        RACED_NUMBER,
        /** A lane was opened again while the errands in the subject were on their way. The answer is how many it had. */
        RACED_OPENING,
        READER_SENDS,
        SENDER_ADMINISTERS,
        FOREIGN_NAME,
        FOREIGN_LANE,
        TAKEN_NAME,
        /** A look in the audit trail for a skip that was confirmed. */
        AUDITED_SKIP,
        /** A wait for the reply to a message that was skipped. */
        SKIPPED_REPLY,
        /** Every request with this errand was answered, and none as saved or unknown. The answer is the last problem. */
        NOT_SAVED,
        /** An effect was withdrawn. The answer is when that was confirmed, in milliseconds since 1970. */
        WITHDRAWAL,
        /** A recall of this agent's outbox was asked for. */
        RECALL,
        /** This errand's mail for a name that did not exist was recalled, and had left the outbox. */
        RECALLED_MAIL,
        /** A client compared the byte values in this agent's state with their description. */
        READ_BYTES,
        /** A client compared the filler in this agent's reply. */
        REPLIED_BYTES,
        LISTING,
        /** This agent had a minute to hop with its large state, under the floods and with no fault. */
        LADEN_HOP,
        /** A lane was opened again after an operator had closed it. */
        CLOSED_LANE,
        /** An effect was seen with an unknown outcome. The answer is how many attempts had been made. */
        UNKNOWN_OUTCOME
    }

    /** The answer to such a call: a problem's name, a receipt's status, or {@link #ACCEPTED}. */
    public record Guard(Via via, Trial trial, String subject, String answer) {
        public static final String ACCEPTED = "ACCEPTED";
    }

    public static Evidence read(Path file) {
        return JsonMapper.shared().readValue(file, Evidence.class);
    }

    public void write(Path file) {
        JsonMapper.shared().writeValue(file, this);
    }
}
