package dev.hopmail.sim.check;

import dev.hopmail.client.Lane;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Delay or refuse, never lose: a committed send reaches its receiver and no other, or comes back for a cause that the
 * API names. What was refused, or never committed, is never applied.
 */
public final class NeverLost extends Checker {
    private record Pair(String sender, String receiver) {}

    private final Map<Long, Letter> letters;
    private final Set<String> retiring;
    private final Map<Long, Letter> underWay = new LinkedHashMap<>();
    private final Map<Long, String> fates = new HashMap<>();
    private final Set<Pair> creations = new HashSet<>();

    NeverLost(World world, Map<Long, Letter> letters, Set<String> retiring) {
        super(world);
        this.letters = letters;
        this.retiring = retiring;
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Sent(String receiver, long id)) {
            Letter letter = new Letter(id, agent, agent, receiver);
            letters.put(id, letter);
            underWay.put(id, letter);
        } else if (deed instanceof Step.Created created) {
            creations.add(new Pair(agent, created.name()));
        } else if (deed instanceof Step.Applied(String sender, long id)) {
            end(id, sender, agent, "applied");
        } else if (deed instanceof Step.Returned(String receiver, long id)) {
            end(id, agent, receiver, "returned");
            require(
                    retiring.contains(receiver) || creations.contains(new Pair(agent, receiver)),
                    () -> "letter " + id + " came back to " + agent + ", though " + receiver + " has not retired");
        }
    }

    /** A client was told that this letter will never be applied. */
    public void refused(Letter letter) {
        end(letter.id(), letter.sender(), letter.receiver(), "refused");
    }

    /** A client was told that the agent has retired. */
    public void toldRetired(String agent) {
        require(retiring.contains(agent), () -> "a client was told that " + agent + " has retired");
    }

    /** A client was told that the agent does not exist, by a call that started after its creation was known. */
    public void toldUnknown(String agent) {
        broken("a client was told that " + agent + " does not exist");
    }

    /** A lane was opened after that number had been acknowledged on it. */
    public void reopened(Lane lane, long acknowledged) {
        require(lane.last() >= acknowledged, () -> lane + " has forgotten number " + acknowledged);
    }

    private void end(long id, String sender, String receiver, String fate) {
        Letter letter = letters.get(id);
        if (letter == null) {
            broken("letter " + id + " from " + sender + " was " + fate + ", but the turn that sent it never committed");
            return;
        }
        require(
                letter.sender().equals(sender) && letter.receiver().equals(receiver),
                () -> letter + " was " + fate + " as one from " + sender + " to " + receiver);
        String earlier = fates.put(id, fate);
        require(earlier == null, () -> letter + " was " + earlier + " and then " + fate);
        underWay.remove(id);
    }

    @Override
    Optional<String> owed() {
        return underWay.values().stream().findFirst().map(letter -> letter + " was neither applied nor returned");
    }
}
