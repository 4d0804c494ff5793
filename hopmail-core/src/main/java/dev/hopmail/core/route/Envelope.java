package dev.hopmail.core.route;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.codec.Tag;

/**
 * Carries something to the depot where an agent is resident. Forwarding commits nothing, and may drop, repeat or reorder.
 *
 * @param seek the incarnation that the last sender believes is at the receiving depot
 * @param legs trips between depots and homes so far
 * @param forwards pointers followed since the start or the home
 * @param missed whether it has failed to find the agent by pointers before, or is a copy of a lane's opening
 */
@Tag(Envelope.TAG)
public record Envelope(String to, long seek, Via via, int legs, int forwards, boolean missed, Body body)
        implements RouteFrame {
    public static final int TAG = 42;

    /** After this many it goes no further, and its sender tries again. */
    public static final int MAX_LEGS = 12;

    /** What sent it on its last leg. */
    public enum Via {
        HINT,
        POINTER,
        HOME
    }

    public static Envelope of(String to, long seek, Body body) {
        return new Envelope(to, seek, Via.HINT, 0, 0, false, body);
    }

    /** One on its first leg, to the hint's depot. */
    public static Envelope hinted(String to, Place hint, Body body) {
        return new Envelope(to, hint.incarnation(), Via.HINT, 1, 0, false, body);
    }

    @Override
    public boolean expendable() {
        return body instanceof Body.Query || body instanceof Body.Crashed || body instanceof Body.AskResolved;
    }

    /** Mail that has been passed on is late already, and may be chasing its receiver. */
    @Override
    public boolean gathers() {
        return legs <= 1 && !(body instanceof Body.Query);
    }

    @Override
    public boolean patient() {
        return switch (body) {
            case Body.Response response -> response.verdict() == Body.Verdict.SAVED;
            case Body.AskMark _, Body.Mark _, Body.Bar _, Body.Barred _ -> true;
            case Body.Awaited _,
                    Body.Query _,
                    Body.RoomRequest _,
                    Body.SlowDown _,
                    Body.Crashed _,
                    Body.AskResolved _ -> false;
        };
    }

    @Override
    public Priority priority() {
        return body instanceof Body.Response ? Priority.CONTROL : Priority.ORDINARY;
    }

    @Override
    public boolean mayBeCopied() {
        return !(body instanceof Body.Query query) || query.op().changesNothing() || opensLane();
    }

    /** The first may have opened the lane. One that has missed is refused as a copy, which its client doubts. */
    @Override
    public Envelope asCopy() {
        return opensLane() ? new Envelope(to, seek, via, legs, forwards, true, body) : this;
    }

    /** Not under a grant, which could cover the copy after the first has been denied. */
    private boolean opensLane() {
        return body instanceof Body.Query query
                && query.op() instanceof AgentRequest.Open
                && query.ticket().granted() == null;
    }

    @Override
    public long orderKey() {
        return to.hashCode();
    }

    /** For the log, once its caller's grants have been held against the host of that incarnation. */
    public Envelope judgedAt(long incarnation) {
        return new Envelope(to, incarnation, via, legs, forwards, missed, body);
    }

    public Envelope byPointer(long incarnation) {
        return new Envelope(to, incarnation, Via.POINTER, legs + 1, forwards + 1, missed, body);
    }

    public Envelope toHome() {
        return new Envelope(to, seek, via, legs + 1, 0, missed || forwards > 0, body);
    }

    public Envelope byHome(long incarnation) {
        return new Envelope(to, incarnation, Via.HOME, legs + 1, 0, missed, body);
    }
}
