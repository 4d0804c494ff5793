package dev.hopmail.sim.check;

import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupException;
import dev.hopmail.core.backup.Verifier;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.AgentImages;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.home.Home;
import dev.hopmail.core.home.HomeItem;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.RawValues;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.sim.cluster.SimSpill;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A backup's cut is a state that the cluster could have been in, and has all that was acknowledged before it began: each
 * agent is as some committed turn left it, no letter is there without the turn that sent it, and none is missing that
 * was sent and is still to be applied.
 */
public final class WholeCuts extends Checker {
    /** What a cut that begins now must have: so many turns of each agent, and clients' letters. */
    public record Due(Map<String, Integer> turns, List<Letter> acknowledged) {}

    private record Turn(String agent, int number) {}

    private final World world;
    private final AppliedOnce appliedOnce;
    /** Each agent's state after each of its turns. */
    private final Map<String, List<Long>> digests = new TreeMap<>();

    private final Map<Long, Turn> sent = new LinkedHashMap<>();
    private final Map<Long, Turn> applied = new HashMap<>();
    /** The letters that some cut has dropped, which is right only if they were purged, recalled or returned. */
    private final Map<Long, Long> droppedBy = new HashMap<>();

    WholeCuts(World world, AppliedOnce appliedOnce) {
        super(world);
        this.world = world;
        this.appliedOnce = appliedOnce;
    }

    @Override
    void turned(String agent, Step step) {
        digests.computeIfAbsent(agent, _ -> new ArrayList<>()).add(step.after());
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Sent(String _, long letter)) {
            sent.put(letter, new Turn(agent, turns(agent)));
        } else if (deed instanceof Step.Applied(String _, long letter)) {
            applied.put(letter, new Turn(agent, turns(agent)));
            require(!droppedBy.containsKey(letter), () -> "cut " + droppedBy.get(letter) + " lost letter " + letter);
        }
    }

    private int turns(String agent) {
        return digests.getOrDefault(agent, List.of()).size();
    }

    public Due due() {
        Map<String, Integer> turns = new TreeMap<>();
        digests.keySet().forEach(agent -> turns.put(agent, turns(agent)));
        return new Due(turns, appliedOnce.awaited());
    }

    public void check(Backup backup, Due due) {
        Cut cut = new Cut(backup.manifest().cut());
        try {
            var _ = Verifier.verify(backup, SimSpill.temporary(cut.number), (_, state) -> cut.add(state));
        } catch (BackupException e) {
            broken(String.valueOf(e.getMessage()));
            return;
        }
        due.turns()
                .forEach((agent, turns) ->
                        require(cut.has(new Turn(agent, turns)), () -> cut + " lacks turn " + turns + " of " + agent));
        cut.agents.values().forEach(cut::checkAgent);
        due.acknowledged().forEach(letter -> cut.checkKept(letter.id()));
        sent.forEach((letter, turn) -> {
            if (cut.has(turn)) {
                cut.checkKept(letter);
            } else {
                require(
                        !cut.holds(letter),
                        () -> cut + " has letter " + letter + ", but not " + turn + ", which sent it");
            }
        });
    }

    private final class Cut {
        final long number;
        final Map<String, AgentImage> agents = new TreeMap<>();
        final Set<String> retired = new HashSet<>();
        final Set<Long> letters = new HashSet<>();
        final Map<Segment.Id, List<Entry>> segments = new HashMap<>();

        Cut(long number) {
            this.number = number;
        }

        void add(GroupState state) {
            if (state.service() instanceof Depot depot) {
                depot.state().segments.held().forEach((id, mail) -> segments.put(id, mail.entries(0, Long.MAX_VALUE)));
                AgentImages.of(depot.state()).forEach(image -> add(image, true));
                for (Parcel parcel : depot.state().outbound.parcels()) {
                    add(AgentImages.of(depot.state(), parcel), false);
                }
            } else if (state.service() instanceof Home home) {
                home.snapshot(Integer.MAX_VALUE)
                        .forEachRemaining(chunk -> Chunks.unpack(HomeItem.class, chunk, item -> {
                            if (item instanceof HomeItem.Name name && name.lastLanes() != null) {
                                retired.add(name.agent());
                            }
                        }));
            }
        }

        /** A parcel that has landed is an older copy. */
        private void add(AgentImage image, boolean resident) {
            agents.merge(
                    image.name(),
                    image,
                    (other, _) -> other.incarnation() < image.incarnation() + (resident ? 1 : 0) ? image : other);
        }

        void checkAgent(AgentImage image) {
            Map<String, byte[]> values = new HashMap<>();
            image.memory().parts().values().forEach((key, value) -> values.put(key, RawValues.plain(value.toBytes())));
            List<Long> states = digests.getOrDefault(image.name(), List.of());
            int turns = (int) image.turns();
            // A leader that has died may have left a commit that no later one has reported yet.
            require(
                    turns == 0 || turns > states.size() || states.get(turns - 1) == Step.digest(values),
                    () -> this + " has " + image.name() + " in a state that turn " + turns + " did not leave");
            image.mailbox().entries().forEach(this::note);
            for (Segment segment : image.mailbox().segments()) {
                world.reach("a cut has a mailbox with a tail");
                segments.getOrDefault(segment.idFor(image.name()), List.of()).stream()
                        .skip(segment.next())
                        .forEach(this::note);
            }
            for (List<Outbox.Outgoing> queue : image.outbox().queues().values()) {
                for (Outbox.Outgoing outgoing : queue) {
                    note(outgoing.letter());
                }
            }
        }

        private void note(Entry entry) {
            if (entry instanceof Entry.Letter letter) {
                letters.add(Letter.idOf(letter.payload()));
            }
        }

        boolean has(Turn turn) {
            AgentImage image = agents.get(turn.agent());
            return retired.contains(turn.agent()) || (image != null && image.turns() >= turn.number());
        }

        /** Whether it waits somewhere, or has been applied. */
        boolean holds(long letter) {
            Turn turn = applied.get(letter);
            return letters.contains(letter) || (turn != null && has(turn));
        }

        void checkKept(long letter) {
            if (!holds(letter)) {
                require(!applied.containsKey(letter), () -> this + " lost letter " + letter);
                droppedBy.putIfAbsent(letter, number);
            }
        }

        @Override
        public String toString() {
            return "cut " + number;
        }
    }
}
