package dev.hopmail.core.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some holds, oldest first, with an index by device. */
public final class HoldSet {
    private final Map<String, Hold> byId = new LinkedHashMap<>();

    /** By folded name. Those on any device are under the empty one. */
    private final Map<String, List<Hold>> byDevice = new HashMap<>();

    private long digest;
    private long footprint;

    /** One hold's share of a {@link #digest}, which is their sum. Two holds with one id cover the same. */
    public static long digestOf(Hold hold) {
        long hash = 1;
        for (int i = 0; i < hold.id().length(); i++) {
            hash = (hash + hold.id().charAt(i)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 32;
        }
        return hash;
    }

    /** Says whether it is new. */
    public boolean add(Hold hold) {
        if (byId.putIfAbsent(hold.id(), hold) != null) {
            return false;
        }
        byDevice.computeIfAbsent(HoldScope.fold(hold.scope().device()), _ -> new ArrayList<>())
                .add(hold);
        digest += digestOf(hold);
        footprint += footprintOf(hold);
        return true;
    }

    public @Nullable Hold remove(String id) {
        Hold hold = byId.remove(id);
        if (hold != null) {
            byDevice.computeIfPresent(
                    HoldScope.fold(hold.scope().device()),
                    (_, holds) -> holds.remove(hold) && holds.isEmpty() ? null : holds);
            digest -= digestOf(hold);
            footprint -= footprintOf(hold);
        }
        return hold;
    }

    public void clear() {
        List.copyOf(byId.keySet()).forEach(this::remove);
    }

    public @Nullable Hold get(String id) {
        return byId.get(id);
    }

    public List<Hold> all() {
        return List.copyOf(byId.values());
    }

    /** Just the one with that id, if it has it. For an empty id, this very set. */
    public HoldSet only(String id) {
        if (id.isEmpty()) {
            return this;
        }
        HoldSet one = new HoldSet();
        Optional.ofNullable(get(id)).ifPresent(one::add);
        return one;
    }

    /** Those that cover a device of that name at some host, the narrowest first. */
    public Stream<Hold> on(String device) {
        return Stream.concat(naming(device), naming(""));
    }

    /** Those that name that device, or those that name none if it is empty. */
    public Stream<Hold> naming(String device) {
        return byDevice.getOrDefault(HoldScope.fold(device), List.of()).stream();
    }

    /** Those that cover some command of that host. */
    public List<Hold> at(String region, String host) {
        return byId.values().stream()
                .filter(hold -> hold.scope().coversHost(region, host))
                .toList();
    }

    public int size() {
        return byId.size();
    }

    public boolean isEmpty() {
        return byId.isEmpty();
    }

    /** It is 0 for none. */
    public long digest() {
        return digest;
    }

    public long footprint() {
        return footprint;
    }

    static long footprintOf(Hold hold) {
        HoldScope scope = hold.scope();
        return 2L * Footprint.ENTRY
                + Footprint.ofTexts(
                        scope.region(), scope.host(), scope.device(), hold.person(), hold.reason(), hold.caller());
    }
}
