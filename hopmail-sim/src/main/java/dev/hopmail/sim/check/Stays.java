package dev.hopmail.sim.check;

import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/** An agent that has asked to stay turns up on no new host but one that it or an operator chose. */
final class Stays extends Checker {
    private final BiPredicate<String, String> mayHaveChosen;
    /** Where each staying agent last ran. */
    private final Map<String, String> hosts = new HashMap<>();

    Stays(World world, BiPredicate<String, String> mayHaveChosen) {
        super(world);
        this.mayHaveChosen = mayHaveChosen;
    }

    @Override
    void turned(String agent, Step step) {
        String last = hosts.replace(agent, step.host());
        require(
                last == null || last.equals(step.host()) || mayHaveChosen.test(agent, step.host()),
                () -> agent + " stays, but was moved from " + last + " to " + step.host());
        for (Step.Deed deed : step.deeds()) {
            if (deed instanceof Step.AskedToStay(boolean staying)) {
                var _ = staying ? hosts.put(agent, step.host()) : hosts.remove(agent);
            }
        }
    }
}
