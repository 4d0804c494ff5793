package dev.hopmail.runtime.host;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Starts a connector's attempts in order, on a thread of its own. On the host's thread, one that blocked would stop the
 * heartbeats, and its command would follow its agent to do the same to the next host.
 */
final class ConnectorThread implements Connector, AutoCloseable {
    private final Connector connector;
    private final ExecutorService thread;
    private final Map<Command, CompletableFuture<?>> underWay = Collections.synchronizedMap(new IdentityHashMap<>());

    ConnectorThread(String name, Connector connector) {
        this.connector = connector;
        this.thread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name("connector-" + name).factory());
    }

    @Override
    public boolean storesIds() {
        return connector.storesIds();
    }

    @Override
    public boolean shared() {
        return connector.shared();
    }

    @Override
    public Set<String> devices() {
        return connector.devices();
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        return inTurn(command, connector::perform);
    }

    @Override
    public CompletableFuture<Value> read(Command query) {
        return inTurn(query, connector::read);
    }

    @Override
    public CompletableFuture<Value> read(Command query, Room room) {
        return inTurn(query, _ -> connector.read(query, room));
    }

    private <T> CompletableFuture<T> inTurn(Command command, Function<Command, CompletableFuture<T>> attempt) {
        CompletableFuture<T> ending = CompletableFuture.completedFuture(command)
                .thenComposeAsync(
                        _ -> command.late()
                                ? CompletableFuture.failedFuture(AttemptException.notSent("its connector was busy"))
                                : attempt.apply(command),
                        thread);
        underWay.put(command, ending);
        var _ = ending.whenComplete((_, _) -> underWay.remove(command));
        return ending;
    }

    /** Completes, in whatever way, once the attempts that it has now have ended. */
    CompletableFuture<Void> idle() {
        return CompletableFuture.allOf(underWay.values().toArray(CompletableFuture<?>[]::new));
    }

    /** Drops the attempts that have not begun. */
    @Override
    public void close() {
        thread.shutdownNow();
    }
}
