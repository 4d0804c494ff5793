package dev.hopmail.runtime.net;

import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Says which of a name's addresses to dial: the first that has not failed, or else the one that failed longest ago. Nodes
 * dial again by themselves, so each address gets its turn. Safe on any thread.
 */
final class AddressChoice {
    /** For each name with several addresses, those that have failed, with the latest last. */
    private final Map<String, SequencedSet<InetSocketAddress>> failures = new HashMap<>();

    synchronized InetSocketAddress among(String name, List<InetSocketAddress> addresses) {
        if (addresses.size() == 1) {
            failures.remove(name);
            return addresses.getFirst();
        }
        SequencedSet<InetSocketAddress> failed = failures.computeIfAbsent(name, _ -> new LinkedHashSet<>());
        failed.removeIf(address -> !addresses.contains(address));
        return addresses.stream()
                .min(Comparator.comparingInt(List.copyOf(failed)::indexOf))
                .orElseThrow();
    }

    synchronized void failed(String name, InetSocketAddress address) {
        SequencedSet<InetSocketAddress> failed = failures.get(name);
        if (failed != null) {
            failed.addLast(address);
        }
    }
}
