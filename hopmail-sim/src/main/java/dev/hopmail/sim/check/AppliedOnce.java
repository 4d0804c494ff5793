package dev.hopmail.sim.check;

import dev.hopmail.api.Payload;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Saved means acknowledged: an acknowledged message's effect appears in committed state exactly once. */
public final class AppliedOnce extends Checker {
    private final Set<Long> applied = new HashSet<>();
    private final Map<Long, Letter> awaited = new LinkedHashMap<>();
    private final Map<Long, Long> replies = new HashMap<>();

    private final Purges purges;

    AppliedOnce(World world, Purges purges) {
        super(world);
        this.purges = purges;
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Applied(String sender, long letter)) {
            require(applied.add(letter), () -> agent + " applied letter " + letter + " from " + sender + " twice");
            awaited.remove(letter);
        } else if (deed instanceof Step.Replied(long letter, long reply)) {
            replies.put(letter, reply);
        }
    }

    public void acknowledged(Letter letter) {
        if (!applied.contains(letter.id())) {
            awaited.put(letter.id(), letter);
        }
    }

    /** A client heard that its message was handled. */
    public void answered(Letter letter, Optional<Payload> reply) {
        require(applied.contains(letter.id()), () -> letter + " was answered before its turn committed");
        require(
                reply.map(Letter::idOf).equals(Optional.ofNullable(replies.get(letter.id()))),
                () -> letter + " got a reply other than its committed turn's");
    }

    /** Those that were acknowledged, and are yet to be applied. */
    List<Letter> awaited() {
        return List.copyOf(awaited.values());
    }

    /** What a read that starts now must include. */
    public List<Letter> awaitedBy(String agent) {
        return awaited.values().stream()
                .filter(letter -> letter.receiver().equals(agent))
                .toList();
    }

    public void readAfter(List<Letter> acknowledged) {
        for (Letter letter : acknowledged) {
            require(applied.contains(letter.id()) || purges.cover(letter), () -> "a read did not wait for " + letter);
        }
    }

    public int count() {
        return applied.size();
    }

    @Override
    Optional<String> owed() {
        return awaited.values().stream()
                .filter(letter -> !purges.cover(letter))
                .findFirst()
                .map(letter -> letter + " was acknowledged and not applied");
    }
}
