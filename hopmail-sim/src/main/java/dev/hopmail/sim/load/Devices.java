package dev.hopmail.sim.load;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.check.DeviceKind;
import dev.hopmail.sim.check.DevicesInTurn;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each kind of device, once for all hosts if it is shared and otherwise once for each. Those that store ids also fence.
 * A connection can fail, requests and answers can be late or lost, and a host can freeze just before its write.
 * Its line can turn slow just as an order sets out.
 */
public final class Devices {
    private static final long TIMEOUT_NANOS = 300 * World.MILLI;
    private static final long LONGEST_FREEZE_NANOS = 15 * World.SECOND;
    private static final long DELAY_SPELL_NANOS = 4 * World.SECOND;

    private final Stage stage;
    /** By host, or under no name for the shared one. */
    private final Map<String, Gateway> gateways = new HashMap<>();

    private @Nullable SimCluster cluster;

    public Devices(Stage stage) {
        this.stage = stage;
    }

    public void serve(SimCluster served) {
        cluster = served;
        stage.locks.watch(served);
        served.network().tap((_, to, frame, _) -> {
            if (frame instanceof DepotFrame.Perform && strikes()) {
                stage.world.reach("order was delayed for seconds");
                Runnable mend = served.network().lengthen(to, stage.dice.between(World.SECOND, 3 * World.SECOND));
                stage.world.after(DELAY_SPELL_NANOS, mend);
            }
            return true;
        });
        stage.ledger.effectsOnce().deadlines().watch(served);
        stage.ledger.silences().watch(served);
    }

    private boolean strikes() {
        return stage.busy() && stage.extras.freeze() > 0 && stage.dice.chance(stage.extras.freeze());
    }

    /** That of the command's agent, by the member of any depot that has got furthest. */
    private long newestIncarnation(Connector.Command command) {
        return Objects.requireNonNull(cluster).servers().stream()
                .filter(server -> server.era().number() == command.era())
                .flatMap(server -> server.members().values().stream())
                .flatMap(member -> member.service() instanceof Depot depot
                        ? Stream.ofNullable(depot.state().agent(command.agent()))
                        : Stream.empty())
                .mapToLong(agent -> agent.arrivedAs)
                .max()
                .orElse(0);
    }

    public Map<String, Connector> connectors(SimProcess host) {
        return Arrays.stream(DeviceKind.values())
                .collect(Collectors.toMap(DeviceKind::name, kind -> new Wire(host, kind)));
    }

    private final class Gateway {
        private final Set<String> storedIds = new HashSet<>();
        private final Map<String, Long> newestIncarnation = new HashMap<>();

        Connector.Result operate(Connector.Command command, boolean storesIds) {
            if (storesIds) {
                if (storedIds.contains(command.id())) {
                    stage.world.reach("breaker saw an id again");
                    return new Connector.Result(true, "done before");
                }
                if (newestIncarnation.merge(command.era() + " " + command.agent(), command.incarnation(), Math::max)
                        > command.incarnation()) {
                    stage.world.reach("breaker fenced an incarnation");
                    return new Connector.Result(false, "fenced");
                }
                storedIds.add(command.id());
            }
            stage.ledger.effectsOnce().acted(command.id());
            return new Connector.Result(true, "done");
        }
    }

    private final class Wire implements Connector {
        private final SimProcess host;
        private final DeviceKind kind;
        private final DevicesInTurn turns = new DevicesInTurn(stage.world);

        Wire(SimProcess host, DeviceKind kind) {
            this.host = host;
            this.kind = kind;
        }

        @Override
        public boolean storesIds() {
            return kind.storesIds;
        }

        @Override
        public boolean shared() {
            return kind.shared;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            CompletableFuture<Result> answer = new CompletableFuture<>();
            if (!host.alive()) {
                return answer;
            }
            String place = host.machine().name();
            stage.locks.handed(command, kind.shared);
            stage.holds.handed(command);
            if (!kind.shared) {
                turns.handed(command, answer);
            }
            stage.lastDevice = command.device();
            if (!inLostFuture(command)) {
                stage.ledger
                        .effectsOnce()
                        .attempted(command, place, host.machine().micros());
                stage.ledger.oneIncarnation().attempted(command, newestIncarnation(command));
            }
            if (lost()) {
                host.background(delay(), () -> answer.completeExceptionally(AttemptException.notSent("no connection")));
                return answer;
            }
            if (strikes()) {
                stage.world.reach("host froze before its write");
                host.pause(stage.dice.anyScale(World.SECOND, LONGEST_FREEZE_NANOS));
                host.background(0, () -> write(command, answer));
            } else {
                write(command, answer);
            }
            return answer;
        }

        private boolean inLostFuture(Command command) {
            return command.era() < stage.era;
        }

        private void write(Command command, CompletableFuture<Result> answer) {
            if (!stage.ledger.effectsOnce().hasActed(command.id())) {
                stage.holds.sent(command);
            }
            if (inLostFuture(command)) {
                stage.ledger.effectsOnce().sentInLostFuture(command.id());
            } else {
                stage.ledger.effectsOnce().sent(command);
            }
            Gateway gateway =
                    gateways.computeIfAbsent(kind.shared ? "" : host.machine().name(), _ -> new Gateway());
            if (!lost()) {
                stage.world.after(delay(), () -> {
                    Result result = gateway.operate(command, kind.storesIds);
                    if (!lost()) {
                        host.background(delay(), () -> answer.complete(result));
                    }
                });
            }
            var _ = timed(answer);
        }

        /** Each device's value is the name of the host that reads it. */
        @Override
        public CompletableFuture<Value> read(Command query) {
            CompletableFuture<Value> answer = new CompletableFuture<>();
            if (!lost()) {
                host.background(
                        delay(),
                        () -> answer.complete(Value.of(host.machine().name().getBytes(StandardCharsets.UTF_8))));
            }
            return timed(answer);
        }

        private <T> CompletableFuture<T> timed(CompletableFuture<T> answer) {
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
