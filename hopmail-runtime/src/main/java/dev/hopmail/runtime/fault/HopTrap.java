package dev.hopmail.runtime.fault;

import dev.hopmail.core.node.Observer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stops a depot's leader once, at a chosen step of a hop, until a test has struck. */
final class HopTrap {
    private record Armed(Order.Arm order, Consumer<Observer.Hop> report, CompletableFuture<Void> released) {}

    private final AtomicReference<@Nullable Armed> waiting = new AtomicReference<>();
    private CompletableFuture<Void> released = new CompletableFuture<>();

    synchronized void arm(Order.Arm order, Consumer<Observer.Hop> report) {
        go();
        released = new CompletableFuture<>();
        waiting.set(new Armed(order, report, released));
    }

    synchronized void go() {
        waiting.set(null);
        released.complete(null);
    }

    void reached(Observer.HopStep step, Observer.Hop hop) {
        Armed armed = waiting.get();
        if (armed != null
                && armed.order().step() == step
                && hop.agent().startsWith(armed.order().agentPrefix())
                && !(armed.order().betweenDistrictsOnly() && hop.fromDepot() == hop.toDepot())
                && waiting.compareAndSet(armed, null)) {
            armed.report().accept(hop);
            armed.released().join();
        }
    }
}
