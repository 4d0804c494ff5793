package dev.hopmail.core.client;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A client's unanswered calls, by id and by the group that each last went to. */
final class PendingCalls {
    private final Map<Long, Attempt> byId = new LinkedHashMap<>();
    private final Map<Integer, Set<Attempt>> byGroup = new HashMap<>();

    void add(Attempt call) {
        byId.put(call.id, call);
    }

    void remove(Attempt call) {
        byId.remove(call.id);
        leaveGroup(call);
    }

    @Nullable
    Attempt get(long id) {
        return byId.get(id);
    }

    int size() {
        return byId.size();
    }

    /** Oldest first. */
    Collection<Attempt> all() {
        return byId.values();
    }

    void goesTo(Attempt call, int group) {
        if (call.group != group) {
            leaveGroup(call);
            call.group = group;
            byGroup.computeIfAbsent(group, _ -> new LinkedHashSet<>()).add(call);
        }
    }

    private void leaveGroup(Attempt call) {
        Set<Attempt> others = byGroup.get(call.group);
        if (others != null) {
            others.remove(call);
        }
        call.group = Attempt.NO_GROUP;
    }

    /** Oldest first, so that a lane's posts stay in order. */
    List<Attempt> at(int group, Predicate<Attempt> which) {
        return byGroup.getOrDefault(group, Set.of()).stream()
                .filter(which)
                .sorted(Comparator.comparingLong(call -> call.id))
                .toList();
    }
}
