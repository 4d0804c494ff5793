package dev.hopmail.sim.check;

import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Messages from one sender to one agent are applied in send order, and all after the message that created it, unless its creator had written before. */
final class SenderOrder extends Checker {
    private record Pair(String stream, String receiver) {}

    private final Map<Long, Letter> letters;
    private final Map<Pair, Long> latest = new HashMap<>();
    private final Set<Long> creations = new HashSet<>();
    private final Map<Pair, Set<Long>> unreturned = new HashMap<>();
    private final Set<String> withMail = new HashSet<>();
    private boolean creating;

    SenderOrder(World world, Map<Long, Letter> letters) {
        super(world);
        this.letters = letters;
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Sent sent) {
            Set<Long> ahead = unreturned.computeIfAbsent(new Pair(agent, sent.receiver()), _ -> new HashSet<>());
            if (creating && ahead.isEmpty()) {
                creations.add(sent.letter());
            }
            ahead.add(sent.letter());
        } else if (deed instanceof Step.Returned returned) {
            unreturned
                    .computeIfAbsent(new Pair(agent, returned.receiver()), _ -> new HashSet<>())
                    .remove(returned.letter());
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
