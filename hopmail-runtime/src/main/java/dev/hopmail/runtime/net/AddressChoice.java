package dev.hopmail.runtime.net;

import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Puts a name's addresses in the order for dialling: those that have not failed, and then the one that failed longest ago.
 * A node may give a dial up before a silent address has timed out, and its next must not begin there. Safe on any thread.
 */
final class AddressChoice {
    /** For each name with several addresses, those that have failed, with the latest last. */
    private final Map<String, SequencedSet<InetSocketAddress>> failures = new HashMap<>();

    synchronized List<InetSocketAddress> order(String name, List<InetSocketAddress> addresses) {
        if (addresses.size() == 1) {
            failures.remove(name);
            return addresses;
        }
        SequencedSet<InetSocketAddress> failed = failures.computeIfAbsent(name, _ -> new LinkedHashSet<>());
        failed.removeIf(address -> !addresses.contains(address));
        return addresses.stream()
                .sorted(Comparator.comparingInt(List.copyOf(failed)::indexOf))
                .toList();
    }

    synchronized void failed(String name, InetSocketAddress address) {
        SequencedSet<InetSocketAddress> failed = failures.get(name);
        if (failed != null) {
            failed.addLast(address);
        }
    }
}
