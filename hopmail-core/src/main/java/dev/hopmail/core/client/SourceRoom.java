package dev.hopmail.core.client;

import dev.hopmail.api.Payload;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.util.HashMap;
import java.util.Map;

/** The memory for the records that wait in a client or a host. Safe for any thread. */
sealed interface SourceRoom {
    boolean admit(String agent, Payload payload);

    void release(String agent, Payload payload);

    /** How many callers may wait for one record's receipt. */
    int mostCopies();

    HopmailException refusal(String agent);

    /** Shared with the client's other mail. */
    record OfClient(ClientPool pool) implements SourceRoom {
        @Override
        public boolean admit(String agent, Payload payload) {
            return pool.admit(payload);
        }

        @Override
        public void release(String agent, Payload payload) {
            pool.release(payload);
        }

        @Override
        public int mostCopies() {
            return Integer.MAX_VALUE;
        }

        @Override
        public HopmailException refusal(String agent) {
            return pool.refusal();
        }
    }

    /** An agent gets more only while it holds less than is free, so those that take no mail leave room for the rest. */
    final class OfHost implements SourceRoom {
        private static final int OVERHEAD_BYTES = 1_280;

        private final Map<String, Long> held = new HashMap<>();
        private long free;

        OfHost(long bytes) {
            free = bytes;
        }

        @Override
        public synchronized boolean admit(String agent, Payload payload) {
            boolean fits = held.getOrDefault(agent, 0L) < free;
            if (fits) {
                add(agent, OVERHEAD_BYTES + payload.bytes().length);
            }
            return fits;
        }

        @Override
        public synchronized void release(String agent, Payload payload) {
            add(agent, -OVERHEAD_BYTES - payload.bytes().length);
        }

        private void add(String agent, int bytes) {
            free -= bytes;
            held.merge(agent, (long) bytes, Long::sum);
            held.remove(agent, 0L);
        }

        /** A device repeats for as long as an outage lasts. */
        @Override
        public int mostCopies() {
            return 8;
        }

        @Override
        public HopmailException refusal(String agent) {
            return new HopmailException(Problem.OVERLOADED, "too many events for " + agent + " wait in this host");
        }
    }
}
