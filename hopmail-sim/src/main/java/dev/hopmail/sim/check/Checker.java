package dev.hopmail.sim.check;

import dev.hopmail.sim.world.World;
import java.util.Optional;
import java.util.function.Supplier;

/** Watches one promise, and ends the run at the first event that breaks it. */
public abstract class Checker {
    private final World world;
    /** While it is told again of turns that have been judged. */
    boolean muted;

    Checker(World world) {
        this.world = world;
    }

    /** Called once for each committed turn, before its deeds. */
    void turned(String agent, Step step) {}

    /** Called once for each deed of each committed turn, in an order that respects cause and effect. */
    void committed(String agent, Step.Deed deed) {}

    /** Something that must still happen before the run may end. */
    Optional<String> owed() {
        return Optional.empty();
    }

    final void require(boolean holds, Supplier<String> otherwise) {
        if (!holds) {
            broken(otherwise.get());
        }
    }

    final void broken(String detail) {
        if (!muted) {
            world.fail(new Violation(name(), detail));
        }
    }

    final String name() {
        return getClass().getSimpleName();
    }
}
