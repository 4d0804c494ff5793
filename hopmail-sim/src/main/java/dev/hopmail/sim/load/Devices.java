package dev.hopmail.sim.load;

import dev.hopmail.api.Connector;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Breakers, which store ids and fence, and coils, which do neither. Requests and answers can be late or lost. */
public final class Devices {
    static final String BREAKERS = "breaker";
    static final String COILS = "coil";

    private static final long TIMEOUT_NANOS = 300 * World.MILLI;

    private final Stage stage;
    private final Set<String> storedIds = new HashSet<>();
    private final Map<String, Long> newestIncarnation = new HashMap<>();

    public Devices(Stage stage) {
        this.stage = stage;
    }

    public Map<String, Connector> connectors(SimProcess host) {
        return Map.of(BREAKERS, new Wire(host, true), COILS, new Wire(host, false));
    }

    private Connector.Result operate(Connector.Command command, boolean storesIds) {
        if (storesIds) {
            if (storedIds.contains(command.id())) {
                stage.world.reach("breaker saw an id again");
                return new Connector.Result(true, "done before");
            }
            if (newestIncarnation.merge(command.agent(), command.incarnation(), Math::max) > command.incarnation()) {
                stage.world.reach("breaker fenced an incarnation");
                return new Connector.Result(false, "fenced");
            }
            storedIds.add(command.id());
        }
        stage.ledger.effectsOnce().acted(command.id());
        return new Connector.Result(true, "done");
    }

    private final class Wire implements Connector {
        private final SimProcess host;
        private final boolean storesIds;

        Wire(SimProcess host, boolean storesIds) {
            this.host = host;
            this.storesIds = storesIds;
        }

        @Override
        public boolean storesIds() {
            return storesIds;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            CompletableFuture<Result> answer = new CompletableFuture<>();
            if (!host.alive()) {
                return answer;
            }
            stage.ledger.effectsOnce().handedOver(command);
            if (!lost()) {
                stage.world.after(delay(), () -> {
                    Result result = operate(command, storesIds);
                    if (!lost()) {
                        host.background(delay(), () -> answer.complete(result));
                    }
                });
            }
            host.background(TIMEOUT_NANOS, () -> answer.completeExceptionally(new TimeoutException("no answer")));
            return answer;
        }

        private boolean lost() {
            return stage.busy() && stage.dice.chance(0.05);
        }

        private long delay() {
            return stage.dice.anyScale(100 * World.MICRO, stage.dice.chance(0.1) ? World.SECOND : 20 * World.MILLI);
        }
    }
}
