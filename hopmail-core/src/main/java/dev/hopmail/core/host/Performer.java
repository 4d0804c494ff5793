package dev.hopmail.core.host;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Outcome;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Makes one attempt at each effect that the depot releases. The depot decides about retries. */
final class Performer {
    private static final int REMEMBERED = 20_000;
    private static final int DETAIL_CHARS = 500;

    private record Result(Outcome.Status status, String detail) {}

    private final Env env;
    private final Map<String, Connector> connectors;
    private final Consumer<HostFrame> uplink;
    /** By effect id: the latest order for each attempt under way. */
    private final Map<String, DepotFrame.Perform> underWay = new HashMap<>();
    // For effects that must not be retried, in case the answer is lost with the uplink.
    private final LinkedHashMap<String, Result> results = new LinkedHashMap<>();

    Performer(Env env, Map<String, Connector> connectors, Consumer<HostFrame> uplink) {
        this.env = env;
        this.connectors = connectors;
        this.uplink = uplink;
    }

    void perform(DepotFrame.Perform order) {
        String id = Action.Act.id(order.agent(), order.number());
        Action.Act effect = order.effect();
        DepotFrame.Perform earlier = underWay.get(id);
        Result known = results.get(id);
        Connector connector = connectors.get(effect.connector());
        if (earlier != null) {
            if (effect.atMostOnce()) {
                underWay.put(id, order);
            } else if (earlier.incarnation() != order.incarnation()) {
                // The device may have rejected that attempt for its old incarnation, so its answer is not this one's.
                report(order, new Result(Outcome.Status.UNKNOWN, "an earlier attempt is still under way"));
            }
        } else if (known != null) {
            report(order, known);
        } else if (order.recall()) {
            report(order, new Result(Outcome.Status.UNKNOWN, "its host or its link failed after it was released"));
        } else if (connector == null || (!effect.atMostOnce() && !connector.storesIds())) {
            Outcome.Status status = effect.atMostOnce() ? Outcome.Status.REFUSED : Outcome.Status.UNKNOWN;
            report(order, new Result(status, "this host has no suitable connector named " + effect.connector()));
        } else {
            underWay.put(id, order);
            attempt(
                    connector,
                    new Connector.Command(id, order.agent(), order.incarnation(), effect.device(), effect.command()));
        }
    }

    private void attempt(Connector connector, Connector.Command command) {
        var _ = CompletableFuture.completedFuture(command)
                .thenCompose(connector::perform)
                .thenApply(answer -> new Result(
                        answer.confirmed() ? Outcome.Status.CONFIRMED : Outcome.Status.REFUSED, answer.detail()))
                .exceptionally(thrown -> new Result(Outcome.Status.UNKNOWN, String.valueOf(thrown.getCause())))
                .thenAccept(result -> env.execute(() -> finished(command.id(), result)));
    }

    private void finished(String id, Result result) {
        DepotFrame.Perform order = Objects.requireNonNull(underWay.remove(id));
        if (order.effect().atMostOnce()) {
            results.put(id, result);
            if (results.size() > REMEMBERED) {
                results.pollFirstEntry();
            }
        }
        report(order, result);
    }

    private void report(DepotFrame.Perform order, Result result) {
        String detail = result.detail().substring(0, Math.min(result.detail().length(), DETAIL_CHARS));
        uplink.accept(
                new HostFrame.Performed(order.agent(), order.incarnation(), order.number(), result.status(), detail));
    }
}
