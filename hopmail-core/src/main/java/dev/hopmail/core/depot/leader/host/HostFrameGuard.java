package dev.hopmail.core.depot.leader.host;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Hold;
import dev.hopmail.core.depot.state.Totals;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.uplink.Crash;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps whatever is past a limit  out of the log, whatever a host sends. */
public final class HostFrameGuard {
    private static final int TEXT_CHARS = 4_000;
    // A failure cannot be refused for want of memory. So once a depot holds this much of their texts, more are cut
    // short.
    private static final int WHOLE_FAILURES_BYTES = 2 << 20;
    private static final int SHORT_FAILURE_CHARS = 120;

    private HostFrameGuard() {}

    /**
     * The frame itself if it is within the limits. A turn that is not becomes its agent's failure, which tells an operator
     * why. Null for a frame that can be about nothing.
     */
    public static @Nullable HostFrame screen(HostFrame frame, Totals depot) {
        int failureChars = depot.failuresFootprint() < WHOLE_FAILURES_BYTES ? TEXT_CHARS : SHORT_FAILURE_CHARS;
        return switch (frame) {
            case HostFrame.Turned turn -> possible(turn.input()) ? screenTurn(turn) : null;
            case HostFrame.Starting starting -> possible(starting.input()) ? frame : null;
            case HostFrame.Failed failure ->
                possible(failure.input())
                        ? new HostFrame.Failed(
                                failure.attachment(),
                                failure.input(),
                                clip(failure.error(), failureChars),
                                failure.fatal(),
                                failure.canary())
                        : null;
            case HostFrame.Performed attempt when !fits(attempt.value()) -> null;
            case HostFrame.Performed attempt ->
                new HostFrame.Performed(
                        attempt.agent(),
                        attempt.incarnation(),
                        attempt.number(),
                        attempt.attempt(),
                        attempt.result(),
                        attempt.reach(),
                        attempt.repeatable(),
                        attempt.retryAfterMicros(),
                        clip(attempt.detail(), isAnswer(attempt) ? TEXT_CHARS : failureChars),
                        attempt.value());
            case HostFrame.AttemptsEnded(DepotFrame.AskAttempts asked, boolean _, boolean _) ->
                asked.agent().length() + asked.id().length() <= TEXT_CHARS ? frame : null;
            case HostFrame.Crashed(String agent, Crash crash) ->
                !agent.isEmpty()
                                && agent.length() <= Limits.NAME_CHARS
                                && (crash.input() == null || possible(crash.input()))
                        ? frame
                        : null;
            case HostFrame.Offer offer -> possible(offer.earlierHolds()) ? frame : null;
            // Nothing of the rest is logged.
            default -> frame;
        };
    }

    private static HostFrame screenTurn(HostFrame.Turned turn) {
        try {
            TurnLimits.check(turn.actions().encoded());

            return turn;
        } catch (IllegalArgumentException breach) {
            return turn.refused(breach);
        }
    }

    private static boolean possible(List<Hold> holds) {
        try {
            holds.forEach(HoldRequest::checked);
            return holds.size() <= 2 * Hold.MOST
                    && holds.stream()
                            .noneMatch(hold -> hold.id().isEmpty() || hold.id().equals(Hold.RESTORE));
        } catch (IllegalArgumentException breach) {
            return false;
        }
    }

    /** An outside sender's name has an {@code @} before it. */
    private static boolean possible(Input input) {
        return input.key().length() <= Limits.NAME_CHARS + 1;
    }

    private static boolean fits(Payload value) {
        return value.bytes().length <= Limits.MESSAGE_BYTES && value.kind().length() <= Limits.NAME_CHARS;
    }

    /** The device's own word goes to its agent, in the mailbox. */
    private static boolean isAnswer(HostFrame.Performed attempt) {
        return switch (attempt.result()) {
            case ACTED, REFUSED -> true;
            default -> false;
        };
    }

    private static String clip(String text, int chars) {
        return text.substring(0, Math.min(text.length(), chars));
    }
}
