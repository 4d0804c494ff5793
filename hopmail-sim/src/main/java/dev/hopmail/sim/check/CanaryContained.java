package dev.hopmail.sim.check;

import dev.hopmail.client.CanaryPlan;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Only a canary's share runs the candidate, the share grows only on evidence, and mail takes effect once whichever code runs. */
public final class CanaryContained extends Checker implements Observer {
    private static final Codec<Note> NOTES = Codec.of(Note.class);

    /** What an agent says of a turn: its code, its letters so far, and whether one came out of turn. */
    public record Note(boolean candidate, int sent, int received, boolean misnumbered) {
        public byte[] encode() {
            return NOTES.encode(this);
        }
    }

    private final World world;
    private final Supplier<ClusterMap> newestMap;
    private final CanaryPlan plan;
    private final boolean mayPass;
    private final long beganNanos;
    private final Map<String, Long> turns = new HashMap<>();
    private final Map<String, Note> latest = new TreeMap<>();
    private @Nullable Canary widest;
    private boolean promoted;
    private long candidateTurns;

    /** Just before the cluster's first deploy, which follows that plan. */
    public CanaryContained(World world, Supplier<ClusterMap> newestMap, CanaryPlan plan, boolean mayPass) {
        super(world);
        this.world = world;
        this.newestMap = newestMap;
        this.plan = plan;
        this.mayPass = mayPass;
        this.beganNanos = world.now();
    }

    @Override
    public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] bytes) {
        if (bytes.length == 0 || turn <= turns.getOrDefault(agent, 0L)) {
            return;
        }
        turns.put(agent, turn);
        Note note = NOTES.decode(bytes);
        latest.put(agent, note);
        require(!note.misnumbered(), () -> agent + " got a letter twice or out of order");
        judgeShare();
        if (note.candidate()) {
            candidateTurns++;
            require(
                    promoted || (widest != null && widest.includes(agent)),
                    () -> agent + " ran the candidate outside " + widest);
        }
    }

    private void judgeShare() {
        ClusterMap map = newestMap.get();
        Canary step = map.canary();
        promoted |= map.bundle() != 0;
        if (step != null && (widest == null || step.share() > widest.share())) {
            widest = step;
        }
        long passed = promoted
                ? plan.shares().size()
                : widest == null ? 0 : plan.shares().indexOf(widest.share());
        require(mayPass || passed == 0, () -> "a bad candidate passed its first step");
        // Each agent may have had one turn of the old code under way as its host switched.
        require(
                candidateTurns >= passed * (plan.turns() - turns.size()),
                () -> passed + " steps passed on " + candidateTurns + " turns");
        require(
                world.now() - beganNanos >= passed * plan.soakSeconds() * World.SECOND,
                () -> passed + " steps passed before their time");
    }

    /** Whether every letter that was sent has been handled. */
    public boolean drained() {
        return latest.values().stream()
                        .mapToInt(note -> note.sent() - note.received())
                        .sum()
                == 0;
    }

    /** The agents whose last turn ran the other code than that. */
    public List<String> notOn(boolean candidate) {
        return latest.entrySet().stream()
                .filter(each -> each.getValue().candidate() != candidate)
                .map(Map.Entry::getKey)
                .toList();
    }
}
