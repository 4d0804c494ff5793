package dev.hopmail.sim.check;

import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Messages from one sender to one agent are applied in send order, and all after the message that created it. */
final class SenderOrder extends Checker {
    private record Pair(String stream, String receiver) {}

    private final Map<Long, Letter> letters;
    private final Map<Pair, Long> latest = new HashMap<>();
    private final Set<Long> creations = new HashSet<>();
    private final Set<String> withMail = new HashSet<>();
    private boolean creating;

    SenderOrder(World world, Map<Long, Letter> letters) {
        super(world);
        this.letters = letters;
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (creating && deed instanceof Step.Sent sent) {
            creations.add(sent.letter());
        }
        creating = deed instanceof Step.Created;
        if (deed instanceof Step.Applied applied && letters.containsKey(applied.letter())) {
            Letter letter = Objects.requireNonNull(letters.get(applied.letter()));
            boolean first = withMail.add(agent);
            if (creations.contains(letter.id())) {
                require(first, () -> letter + " created " + agent + ", and was not its first");
            }
            Long before = latest.put(new Pair(letter.stream(), agent), letter.id());
            require(before == null || before <= letter.id(), () -> letter + " was applied after letter " + before);
        }
    }
}
