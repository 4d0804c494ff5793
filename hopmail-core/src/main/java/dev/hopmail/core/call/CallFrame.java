package dev.hopmail.core.call;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import org.jspecify.annotations.Nullable;

/** A request and its answer. The caller repeats a call until it is answered, so every request must bear repeating. */
public sealed interface CallFrame extends Frame {
    /**
     * A request.
     *
     * @param onBehalfOf the client that a server's gateway has authenticated; ignored from any other peer
     */
    @Tag(30)
    record Call(long id, Request request, @Nullable Identity onBehalfOf) implements CallFrame {
        @Override
        public long orderKey() {
            return request instanceof AgentRequest.ToAgent toAgent
                    ? toAgent.agent().hashCode()
                    : 0;
        }
    }

    /**
     * An answer.
     *
     * @param depot where the agent concerned was, with its {@code incarnation}; 0 if that does not apply
     */
    @Tag(31)
    record Return(long id, Answer answer, int depot, long incarnation) implements CallFrame {
        @Override
        public long orderKey() {
            return id;
        }

        public static Return of(long id, Answer answer) {
            return new Return(id, answer, 0, 0);
        }
    }

    /** This member does not lead. {@code leader} is empty if it knows of none. */
    @Tag(32)
    record NotLeader(long id, String leader, long term) implements CallFrame {}

    /** From a home: some depot has a new leader, so calls that were passed on to it before may have been lost.
     * It had read the link's calls up to the one with that id. */
    @Tag(36)
    record AskAgain(long lastCall) implements CallFrame {}
}
