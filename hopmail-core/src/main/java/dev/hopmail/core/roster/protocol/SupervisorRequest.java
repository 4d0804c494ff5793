package dev.hopmail.core.roster.protocol;

import dev.hopmail.api.HostFilter;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.lock.Claim;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Right;
import dev.hopmail.core.source.SpoolLife;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a host, an operator or the bearer of a join token asks of a supervisor. The supervisor decides who may ask. */
public sealed interface SupervisorRequest extends Request {
    @Override
    default Right right() {
        return switch (this) {
            case GetBoot _, ReadVersion _ -> Right.STATUS;
            case FetchPiece _ -> Right.DEPLOY;
            case Restart _, Audit _ -> Right.ADMINISTER;
            case FetchSlice _, Renew _, Stopping _, Redeem _, Describe _, FindHosts _, CheckLocks _ -> Right.SERVE;
        };
    }

    /** What a host says of itself. Answered with {@link RosterAnswer.Count} if it is to be repeated with that. */
    sealed interface Report extends SupervisorRequest {
        long after();

        Report following(long count);
    }

    /** Answered with {@link RosterAnswer.Piece}. */
    @Tag(70)
    record FetchPiece(long version, int index) implements SupervisorRequest {
        /** In place of an index, to learn only what the bundle is. */
        public static final int NO_BYTES = -1;
    }

    /** Answered with {@link RosterAnswer.Slice}, which is shorter than {@code length} where a piece ends. */
    @Tag(87)
    @Since(8)
    record FetchSlice(long version, int offset, int length) implements SupervisorRequest {
        /** The piece in which it begins. */
        public FetchPiece piece() {
            return new FetchPiece(version, Math.max(0, offset) / Bundle.PIECE_BYTES);
        }
    }

    /** Asks for the calling host's next certificate, for that key in X.509 form. Answered with {@link RosterAnswer.Renewed}. */
    @Tag(88)
    @Since(8)
    record Renew(byte[] publicKey) implements SupervisorRequest {}

    /** The calling host is being shut down and wants draining, or has started again and no longer does. */
    @Tag(71)
    record Stopping(boolean stopping, long after) implements Report {
        public Stopping(boolean stopping) {
            this(stopping, 0);
        }

        @Override
        public Report following(long count) {
            return new Stopping(stopping, count);
        }
    }

    /**
     * Uses up the caller's join token. Answered with {@link RosterAnswer.Joined}.
     *
     * @param attempt drawn at random, so that a repeat is told from a second use
     */
    @Tag(72)
    record Redeem(long attempt) implements SupervisorRequest {}

    /** Answered with {@link RosterAnswer.Boot}. */
    @Tag(73)
    record GetBoot() implements SupervisorRequest {}

    /** Ends that boot of the server, for its supervisor to start another. A later boot ignores it. */
    @Tag(74)
    record Restart(long boot) implements SupervisorRequest {}

    /**
     * For the audit trail, of something that its caller is about to do without the roster. A supervisor answers at once, and
     * keeps it until the roster has it. The roster takes no second entry with the same words.
     */
    @Tag(78)
    @Since(9)
    record Audit(String action, String subject, String detail) implements SupervisorRequest {}

    /** The calling host's labels, devices and release, which replace those that it had, and its {@link SpoolLife}. */
    @Tag(75)
    record Describe(
            HostProfile profile,
            Release release,
            long after,
            @Since(9) long life) implements Report {
        public Describe(HostProfile profile) {
            this(profile, Release.CURRENT, 0, SpoolLife.NONE);
        }

        @Override
        public Report following(long count) {
            return new Describe(profile, release, count, life);
        }
    }

    /** Answered with {@link RosterAnswer.Hosts}, which also has the first {@link SpoolLife} of each host in {@code spools}. */
    @Tag(76)
    record FindHosts(List<HostFilter> filters, @Since(9) List<String> spools) implements SupervisorRequest {
        public FindHosts(List<HostFilter> filters) {
            this(filters, List.of());
        }
    }

    /** Answered with {@link RosterAnswer.Version}. */
    @Tag(77)
    record ReadVersion() implements SupervisorRequest {}

    /**
     * A host's one question about locks. Answered with {@link RosterAnswer.Cleared}. A late copy does no harm.
     *
     * @param losses its report, once an answer has said that it owes one
     * @param bare it has no connector and no record of a command, and so owes none yet
     * @param shared its shared connectors
     * @param commands that it would send, and that its last clearance does not allow
     * @param gap always 0, and kept only for the record's layout
     * @param gapOpen always false
     * @param claim null from a bare host
     */
    @Tag(120)
    record CheckLocks(
            @Nullable Losses losses,
            boolean bare,
            List<String> shared,
            List<CommandNote> commands,
            long gap,
            boolean gapOpen,
            @Since(Claim.LEVEL) @Nullable Claim claim)
            implements SupervisorRequest {
        /** Of commands, and of connectors. */
        public static final int MOST = 256;
    }
}
