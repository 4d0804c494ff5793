package dev.hopmail.sim.check;

import dev.hopmail.api.Connector;
import dev.hopmail.client.AgentState;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * At most one incarnation acts at a time: an agent's committed turns form one chain, each on the very state that the
 * last one left, and readers see only states of that chain.
 */
public final class OneIncarnation extends Checker {
    private record Link(long incarnation, String host, long digest, int note) {}

    private static final List<Link> UNBORN = List.of(new Link(0, "", 0, 0));

    // Turn n is at index n.
    private final Map<String, List<Link>> chains = new HashMap<>();

    OneIncarnation(World world) {
        super(world);
    }

    /** Returns false for a turn that was reported before. */
    boolean extend(String agent, long incarnation, long turn, String host, Step step, byte[] note) {
        List<Link> chain = chains.computeIfAbsent(agent, _ -> new ArrayList<>(UNBORN));
        Link link = new Link(incarnation, host, step.after(), Arrays.hashCode(note));
        Supplier<String> what = () -> "turn " + turn + " of " + agent + " (incarnation " + incarnation + " on " + host;
        if (turn < chain.size()) {
            require(chain.get((int) turn).equals(link), () -> what.get() + ") committed twice, differently");
            return false;
        }
        Link last = chain.getLast();
        require(turn == chain.size(), () -> what.get() + ") follows turn " + (chain.size() - 1));
        require(
                incarnation > last.incarnation || (incarnation == last.incarnation && host.equals(last.host)),
                () -> what.get() + ") follows incarnation " + last.incarnation + " on " + last.host);
        require(
                step.incarnation() == incarnation && step.host().equals(host),
                () -> what.get() + ") ran as incarnation " + step.incarnation() + " on " + step.host());
        require(step.before() == last.digest, () -> what.get() + ") ran on a state that the last turn did not leave");
        chain.add(link);
        return true;
    }

    /** A connector has been handed that command, when its agent had reached that incarnation. */
    public void attempted(Connector.Command command, long newest) {
        require(
                newest <= command.incarnation(),
                () -> command.host() + " started " + command.id() + " after its agent had been fenced there");
    }

    public int turns(String agent) {
        return chains.getOrDefault(agent, UNBORN).size() - 1;
    }

    /** A read gave this state, having started when that many turns had committed. */
    public void read(String agent, int turnsAtStart, AgentState state) {
        List<Link> chain = chains.getOrDefault(agent, UNBORN);
        long digest = Step.digest(state.values());
        require(
                chain.subList(turnsAtStart, chain.size()).stream().anyMatch(link -> link.digest == digest),
                () -> "a read of " + agent + " gave a state that is uncommitted, or older than turn " + turnsAtStart);
    }

    /** The depots, at rest, list these agents. */
    public void census(List<String> listed, Collection<String> living) {
        for (String agent : living) {
            int copies = Collections.frequency(listed, agent);
            require(copies == 1, () -> "the depots hold " + copies + " copies of " + agent);
        }
        for (String agent : listed) {
            require(living.contains(agent), () -> "a depot holds " + agent + ", which should not exist");
        }
    }
}
