package dev.hopmail.sim.check;

import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Messages from one sender to one agent are applied in send order. */
final class SenderOrder extends Checker {
    private record Pair(String stream, String receiver) {}

    private final Map<Long, Letter> letters;
    private final Map<Pair, Long> latest = new HashMap<>();

    SenderOrder(World world, Map<Long, Letter> letters) {
        super(world);
        this.letters = letters;
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Applied applied && letters.containsKey(applied.letter())) {
            Letter letter = Objects.requireNonNull(letters.get(applied.letter()));
            Long before = latest.put(new Pair(letter.stream(), agent), letter.id());
            require(before == null || before <= letter.id(), () -> letter + " was applied after letter " + before);
        }
    }
}
