package dev.hopmail.core.node;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One server's {@link Turnstile}s. A group's own windows always let one large item through, which is too many for a server
 * with many groups. Nobody waits at one for something that needs another of its kind, so they cannot deadlock.
 */
public final class Turnstiles {
    /** Turns and readings, from a host's grant until they are applied. */
    public final Turnstile turns = new Turnstile();
    /** What is read from the disk, until it is applied. */
    public final Turnstile reads = new Turnstile();

    private final Map<String, Turnstile> byServer = new ConcurrentHashMap<>();

    /** Log entries for that server until it has synced them, and snapshots' chunks until they are sent. */
    public Turnstile toward(String server) {
        return byServer.computeIfAbsent(server, _ -> new Turnstile());
    }
}
