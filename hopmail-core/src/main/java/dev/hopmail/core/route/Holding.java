package dev.hopmail.core.route;

import dev.hopmail.core.call.AgentRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Envelopes kept in memory for a short while, by agent. Losing one only makes its sender repeat it. */
public final class Holding {
    public static final long HOLD_NANOS = 1_000_000_000;

    private static final long MAX_BYTES = 64 << 20;
    /** For two of the longest. */
    private static final int NAMES_BYTES = 1_000;

    private record Held(long since, List<Envelope> envelopes) {}

    private final Map<String, Held> held = new LinkedHashMap<>();
    private long bytes;

    public void hold(Envelope envelope, long now) {
        if (bytes < MAX_BYTES) {
            held.computeIfAbsent(envelope.to(), _ -> new Held(now, new ArrayList<>()))
                    .envelopes()
                    .add(envelope);
            bytes += bytes(envelope);
        }
    }

    public List<Envelope> release(String agent) {
        Held released = held.remove(agent);
        if (released == null) {
            return List.of();
        }
        released.envelopes().forEach(envelope -> bytes -= bytes(envelope));
        return released.envelopes();
    }

    /** Releases whatever has waited too long. */
    public List<Envelope> expire(long now) {
        List<Envelope> expired = new ArrayList<>();
        while (!held.isEmpty()) {
            Map.Entry<String, Held> oldest = held.entrySet().iterator().next();
            if (now - oldest.getValue().since() < HOLD_NANOS) {
                break;
            }
            expired.addAll(release(oldest.getKey()));
        }
        return expired;
    }

    private static int bytes(Envelope envelope) {
        return 200
                + 2 * envelope.to().length()
                + switch (envelope.body()) {
                    case Body.Mail mail -> mail.letter().bytes();
                    case Body.Query(var _, AgentRequest.Post post) ->
                        post.payload().bytes().length;
                    case Body.Query(var _, AgentRequest.Ingest ingest) -> NAMES_BYTES + ingest.bytes();
                    case Body.Crashed _, Body.AskResolved _ -> NAMES_BYTES;
                    default -> 0;
                };
    }
}
