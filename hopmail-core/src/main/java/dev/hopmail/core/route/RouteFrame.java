package dev.hopmail.core.route;

import dev.hopmail.client.Location;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.List;

/** What leaders say to each other to find agents. */
public sealed interface RouteFrame extends Frame
        permits Envelope,
                RouteFrame.AskAddresses,
                RouteFrame.AskHost,
                RouteFrame.Bulletin,
                RouteFrame.Addresses,
                RouteFrame.HostAnswer,
                RouteFrame.Relay,
                RouteFrame.Report,
                RouteFrame.Finished,
                RouteFrame.Forwarded,
                RouteFrame.Retired,
                RouteFrame.Recorded,
                RouteFrame.Room,
                RouteFrame.Saved {
    /** Answers a {@link Body.RoomRequest}: the receiver will take this much. */
    @Tag(47)
    record Room(String receiver, String sender, Place place, int messages, long bytes) implements RouteFrame, Control {}

    /** Stands for the answers to lone letters that were saved just where their sender believed their receivers to be. */
    @Tag(48)
    record Saved(Rounds rounds) implements RouteFrame, Control {
        @Override
        public boolean gathers() {
            return true;
        }

        @Override
        public boolean patient() {
            return true;
        }
    }

    /** Tells a depot where its mail has been passed on to, so that it charges that group's channel. */
    @Tag(56)
    @Since(8)
    record Forwarded(List<Leg> legs) implements RouteFrame, Control {
        /**
         * One transmission's step to another group.
         *
         * @param number as {@link Envelope#legs}, since two forwarders' frames may arrive in either order
         * @param term that of the leader that it was sent to
         */
        public record Leg(String sender, String receiver, long round, int number, int group, long term, Place place) {}

        @Override
        public boolean leisurely() {
            return true;
        }
    }

    /** The agents that have just landed at the sending depot, for {@link Bulletins#read}. */
    @Tag(66)
    record Bulletin(byte[] arrivals) implements RouteFrame {
        @Override
        public boolean leisurely() {
            return true;
        }
    }

    /** Asks a depot for some of its residents. {@code from} is 0, or the last page's {@code next}. */
    @Tag(138)
    @Since(8)
    record AskAddresses(int from) implements RouteFrame {
        @Override
        public boolean leisurely() {
            return true;
        }
    }

    /**
     * Some of the sending depot's residents.
     *
     * @param keys the lower 32 bits of each one's {@link Hints#key}
     * @param next 0 on the last page
     */
    @Tag(139)
    @Since(8)
    record Addresses(byte[] keys, int next) implements RouteFrame {
        @Override
        public boolean leisurely() {
            return true;
        }
    }

    /** An answer, for the leader that the client called. */
    @Tag(43)
    record Relay(long session, CallFrame.Return answer) implements RouteFrame {
        @Override
        public boolean expendable() {
            return true;
        }

        @Override
        public long orderKey() {
            return answer.orderKey();
        }

        @Override
        public boolean mayBeCopied() {
            return !(answer.answer() instanceof ServerAnswer.Refused);
        }
    }

    /** A question for a host of the receiving depot. */
    @Tag(142)
    record AskHost(String host, DepotFrame.AskAttempts question) implements RouteFrame {}

    @Tag(143)
    record HostAnswer(String host, HostFrame.AttemptsEnded answer) implements RouteFrame {
        @Override
        public boolean expendable() {
            return true;
        }
    }

    /** Tells a home where an agent is. It waits for no packet, since that agent's next hop may be waiting for the answer. */
    @Tag(44)
    record Report(String agent, Location location) implements RouteFrame {
        @Override
        public long orderKey() {
            return agent.hashCode();
        }
    }

    /** Lets a home close an ended agent's history, long before its lanes are swept. It has no answer. */
    @Tag(58)
    @Since(Finished.LEVEL)
    record Finished(String agent) implements RouteFrame {
        public static final int LEVEL = 7;

        @Override
        public boolean gathers() {
            return true;
        }

        @Override
        public long orderKey() {
            return agent.hashCode();
        }
    }

    /** Tells a home that an agent has ended, with how its outside lanes stood. */
    @Tag(45)
    record Retired(String agent, List<LastLane> lanes) implements RouteFrame {
        @Override
        public boolean gathers() {
            return true;
        }

        @Override
        public long orderKey() {
            return agent.hashCode();
        }
    }

    /** The home has committed at least this incarnation. {@link #RETIRED} acknowledges a retirement. */
    @Tag(46)
    record Recorded(String agent, long incarnation) implements RouteFrame {
        @Override
        public boolean gathers() {
            return incarnation == RETIRED;
        }

        @Override
        public long orderKey() {
            return agent.hashCode();
        }

        public static final long RETIRED = Long.MAX_VALUE;
    }
}
