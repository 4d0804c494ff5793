package dev.hopmail.core.node;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The heap that one process has for large allocations, which lease their bytes from it first. Thread-safe.
 *
 * <p>Each purpose or peer has an {@link Account}, whose limit keeps it from taking the whole pool. An empty account is
 * never refused. So one that has stalled starves no other, and holding bytes in one while waiting for another cannot deadlock.
 */
public final class BytePool {
    private static final long LAPSE_NANOS = 5_000_000_000L;

    private record Lease(long bytes, long askedAt, boolean granted) {}

    private final LongSupplier capacity;
    private final Map<String, Account> accounts = new HashMap<>();
    private long total;

    public BytePool(LongSupplier capacity) {
        this.capacity = capacity;
    }

    public static BytePool unlimited() {
        return new BytePool(() -> Long.MAX_VALUE);
    }

    public long capacity() {
        return capacity.getAsLong();
    }

    /** Negative while the first leases of several accounts have taken it past its capacity. */
    public synchronized long free() {
        return capacity() - total;
    }

    /** Whoever gives the same name shares it. */
    public synchronized Account account(String name) {
        return accounts.computeIfAbsent(name, _ -> new Account());
    }

    /** What one purpose or peer holds. */
    public final class Account {
        private final Map<Object, Lease> leases = new LinkedHashMap<>();
        private long held;

        private Account() {}

        public long held() {
            synchronized (BytePool.this) {
                return held;
            }
        }

        /** Counts bytes for which there has to be room, or gives some back if it is negative. */
        public void add(long bytes) {
            synchronized (BytePool.this) {
                held += bytes;
                total += bytes;
                Invariant.check(held >= 0, "only bytes that were taken are given back");
            }
        }

        /** Takes the bytes if there is room now, in the pool and within that limit for this account. */
        public boolean tryTake(long bytes, long mostBytes) {
            synchronized (BytePool.this) {
                boolean fits = held == 0 || (held + bytes <= mostBytes && bytes <= free());
                if (fits) {
                    add(bytes);
                }
                return fits;
            }
        }

        /**
         * The same, in the order of asking. Whoever waits, or needs long, must keep asking: a lease lapses, so that a holder
         * which has stopped holds up nobody.
         */
        public boolean lease(Object holder, long bytes, long mostBytes, long nanos) {
            synchronized (BytePool.this) {
                accounts.values().forEach(account -> account.dropLapsed(nanos));
                Lease before = leases.get(holder);
                boolean granted = before != null && before.granted();
                if (before != null && granted) {
                    add(bytes - before.bytes());
                } else {
                    long awaited = leases.entrySet().stream()
                            .takeWhile(each -> !each.getKey().equals(holder))
                            .mapToLong(each -> each.getValue().granted()
                                    ? 0
                                    : each.getValue().bytes())
                            .sum();
                    // It may pass those who wait only if it leaves them their room.
                    granted = (awaited == 0 || awaited + bytes <= Math.min(mostBytes - held, free()))
                            && tryTake(bytes, mostBytes);
                }
                leases.put(holder, new Lease(bytes, nanos, granted));
                return granted;
            }
        }

        /** Ends that one's lease, or its wait for one. */
        public void release(Object holder) {
            synchronized (BytePool.this) {
                Lease lease = leases.remove(holder);
                if (lease != null && lease.granted()) {
                    add(-lease.bytes());
                }
            }
        }

        private void dropLapsed(long nanos) {
            if (!leases.isEmpty()) {
                leases.entrySet().stream()
                        .filter(each -> nanos - each.getValue().askedAt() > LAPSE_NANOS)
                        .map(Map.Entry::getKey)
                        .toList()
                        .forEach(this::release);
            }
        }
    }
}
