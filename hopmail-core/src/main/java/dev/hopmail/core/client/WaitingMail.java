package dev.hopmail.core.client;

import dev.hopmail.api.Payload;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.util.concurrent.atomic.AtomicLong;

/** Counts a client's copies of the messages that have not ended, which must not fill its application's heap. */
final class WaitingMail {
    // Its futures, its call and, if it is its agent's only one, its lane.
    private static final int OVERHEAD_BYTES = 1_280;

    private final long mostBytes;
    private final AtomicLong bytes = new AtomicLong();

    WaitingMail(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Counts the message, unless there is no room for it. */
    boolean admit(Payload message) {
        int size = OVERHEAD_BYTES + message.bytes().length;
        return fits(bytes.getAndUpdate(held -> fits(held, size) ? held + size : held), size);
    }

    void release(Payload message) {
        bytes.addAndGet(-OVERHEAD_BYTES - message.bytes().length);
    }

    HopmailException refusal() {
        return new HopmailException(
                Problem.OVERLOADED, "the messages that wait in this client have reached " + mostBytes + " bytes");
    }

    private boolean fits(long held, int size) {
        return held == 0 || held + size <= mostBytes;
    }
}
