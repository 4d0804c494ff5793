package dev.hopmail.sim.check;

import dev.hopmail.client.FeedRecord;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Each committed rejection is in the feed once, in its agent's order and with its message, and is what its sender hears. */
public final class RejectsOnRecord extends Checker {
    private final Map<String, List<Step.Rejected>> byAgent = new TreeMap<>();
    private final Set<Long> letters = new HashSet<>();

    RejectsOnRecord(World world) {
        super(world);
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Rejected rejected) {
            byAgent.computeIfAbsent(agent, _ -> new ArrayList<>()).add(rejected);
            letters.add(rejected.letter());
        }
    }

    /** A client has heard how its message ended. */
    public void heard(Letter letter, boolean rejected) {
        require(
                rejected == letters.contains(letter.id()),
                () -> "the sender of " + letter + " was wrongly told that it was "
                        + (rejected ? "rejected" : "handled"));
    }

    /** The whole feed, of a cluster at rest. */
    public void read(List<FeedRecord> feed) {
        Map<String, List<Step.Rejected>> found = new TreeMap<>();
        for (FeedRecord record : feed) {
            found.computeIfAbsent(record.agent(), _ -> new ArrayList<>())
                    .add(new Step.Rejected(
                            record.detail("sender"),
                            Letter.idOf(Objects.requireNonNull(record.value())),
                            record.detail("reason")));
        }
        require(found.equals(byAgent), () -> "the feed has " + found + ", and committed turns rejected " + byAgent);
    }
}
