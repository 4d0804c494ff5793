package dev.hopmail.sim.check;

import dev.hopmail.client.Lane;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delay or refuse, never lose: a committed send reaches its receiver and no other, or comes back for a cause that the
 * API names. What was refused, or never committed, is never applied.
 */
public final class NeverLost extends Checker {
    private record Pair(String sender, String receiver) {}

    private final Map<Long, Letter> letters;
    private final Set<String> retiring;
    private final Purges purges;
    private final Map<Long, Letter> underWay = new LinkedHashMap<>();
    private final Map<Long, String> fates = new HashMap<>();
    private final Set<Pair> creations = new HashSet<>();
    private final List<Letter> creationLetters = new ArrayList<>();
    private final List<Recall> recalls = new ArrayList<>();
    private final Set<String> creatable = new HashSet<>();
    private final Set<Long> gone = new HashSet<>();
    /** Whether the last deed was a creation, whose message is the next. */
    private boolean creating;

    NeverLost(World world, Map<Long, Letter> letters, Set<String> retiring, Purges purges) {
        super(world);
        this.letters = letters;
        this.retiring = retiring;
        this.purges = purges;
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Sent(String receiver, long id)) {
            Letter letter = new Letter(id, agent, agent, receiver);
            letters.put(id, letter);
            underWay.put(id, letter);
            recalls.forEach(recall -> recall.cover(letter));
            if (creating) {
                creationLetters.add(letter);
            }
        } else if (deed instanceof Step.Created created) {
            creations.add(new Pair(agent, created.name()));
            if (created.knownType()) {
                creatable.add(created.name());
            }
        } else if (deed instanceof Step.Applied(String sender, long id)) {
            end(id, sender, agent, "applied");
            require(!gone.contains(id), () -> "letter " + id + " was applied after a recall and then a purge");
        } else if (deed instanceof Step.Returned(String receiver, long id)) {
            end(id, agent, receiver, "returned");
            require(
                    mayReturn(agent, receiver, id),
                    () -> "letter " + id + " came back to " + agent + ", though " + receiver
                            + " has not retired and nobody recalled it");
        }
        creating = deed instanceof Step.Created;
    }

    private boolean mayReturn(String sender, String receiver, long id) {
        return retiring.contains(receiver)
                || recallsOf(id).findAny().isPresent()
                || creations.contains(new Pair(sender, receiver));
    }

    /** An operator is about to recall the sender's mail for that receiver, or for all. */
    public Recall recalling(String sender, @Nullable String receiver, boolean discard) {
        Recall recall = new Recall(sender, receiver, discard);
        underWay.values().forEach(recall::cover);
        recalls.add(recall);
        return recall;
    }

    /** After a restore, refusals still stand, and any earlier recall may be in the backup. */
    void inherit(NeverLost earlier) {
        earlier.fates.forEach((id, fate) -> {
            if (fate.equals("refused")) {
                fates.put(id, fate);
            }
        });
        recalls.addAll(earlier.recalls);
    }

    /** One order, with the letters that it may take back. */
    public final class Recall {
        private final String sender;
        private final @Nullable String receiver;
        private final boolean discard;
        private final Set<Long> covered = new HashSet<>();
        private boolean answered;

        private Recall(String sender, @Nullable String receiver, boolean discard) {
            this.sender = sender;
            this.receiver = receiver;
            this.discard = discard;
        }

        private void cover(Letter letter) {
            if (!answered
                    && letter.sender().equals(sender)
                    && (receiver == null || letter.receiver().equals(receiver))) {
                covered.add(letter.id());
            }
        }

        /** It covers no mail that is sent from now on. */
        public void answered() {
            answered = true;
        }

        /** It excuses nothing. */
        public void refused() {
            recalls.remove(this);
        }
    }

    /** Whether a recall covered the message of a creation of that name. */
    public boolean creationWasRecalled(String name) {
        return creationLetters.stream()
                .anyMatch(letter -> letter.receiver().equals(name)
                        && recallsOf(letter.id()).findAny().isPresent());
    }

    private Stream<Recall> recallsOf(long id) {
        return recalls.stream().filter(recall -> recall.covered.contains(id));
    }

    /** The agents' letters that are neither applied nor returned. */
    public List<Letter> underWay() {
        return List.copyOf(underWay.values());
    }

    /** A client was told that this letter will never be applied. */
    public void refused(Letter letter) {
        end(letter.id(), letter.sender(), letter.receiver(), "refused");
    }

    /** It was in a mailbox that has been purged, perhaps more than once. */
    void purged(Letter letter) {
        fates.putIfAbsent(letter.id(), "purged");
    }

    /** Its recall was answered, and then its receiver was purged. */
    public void neverAppliedFromNow(Letter letter) {
        gone.add(letter.id());
    }

    /** An agent was told that the type or the host of its creation is unknown. */
    public void toldUncreatable(String name) {
        require(!creatable.contains(name), () -> "the type or host of " + name + " was called unknown");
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
        return underWay.values().stream()
                .filter(letter ->
                        !purges.cover(letter) && recallsOf(letter.id()).noneMatch(recall -> recall.discard))
                .findFirst()
                .map(letter -> letter + " was neither applied nor returned");
    }
}
