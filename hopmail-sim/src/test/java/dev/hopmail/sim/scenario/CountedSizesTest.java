package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.Sender;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.Revocation;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.store.Arena;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sets what a depot counts for each kind of state beside the heap that a follower's objects take, with the widest names. */
class CountedSizesTest {
    private static final List<String> NAMES = Rig.numbered("€".repeat(180), 200);
    // Tables grow in steps.
    private static final int SLACK_BYTES = 24 << 10;
    /** One to an agent, and of a few names at most. */
    private static final List<String> SMALL = List.of(
            "arrival",
            "wantedHost",
            "chosenHost",
            "hopRequest",
            "putOff",
            "hopCauses",
            "ring",
            "numberedAtMoves",
            "awaitedFirst");

    /** Each names the parts of an agent's image that it fills. */
    enum Kind {
        AGENTS("name type host trail"),
        VALUES("memory"),
        TIMERS("memory"),
        MAILBOX("mailbox"),
        OUTBOX("outbox"),
        LANES("lanes"),
        OPEN_LANES("outside"),
        CLOSED_LANES("closedLanes"),
        GRANTED_SENDERS("grantedSenders"),
        SOURCES("sources"),
        EFFECTS("effects"),
        PAUSES("health"),
        SKIPS("skipped"),
        ORDERS("orders orderEnds"),
        AUDIT(""),
        POINTERS("");

        final String parts;

        Kind(String parts) {
            this.parts = parts;
        }
    }

    private final Rig rig = new Rig(4, 2, Tuning.DEFAULT);

    @Test
    void everyPartOfAnAgentThatCanGrowIsMeasured() {
        Stream<String> measured = Stream.of(Kind.values()).flatMap(kind -> Stream.of(kind.parts.split(" ")));

        assertThat(AgentImage.class.getRecordComponents())
                .filteredOn(part -> !part.getType().isPrimitive())
                .extracting(RecordComponent::getName)
                .isSubsetOf(Stream.concat(measured, SMALL.stream()).toList());
    }

    @ParameterizedTest
    @EnumSource
    void aDepotCountsAllThatItKeeps(Kind kind) {
        assertThat(uncountedBytes(kind)).as("%s", kind).isLessThan(SLACK_BYTES);
    }

    private long uncountedBytes(Kind kind) {
        rig.create("keeper", "host-1");
        int depot = rig.depotOf("host-1");
        rig.onDisksOf(depot, disk -> disk.snapshotEvery(1 << 30));
        SimServer follower = rig.cluster.servers().stream()
                .filter(server -> !server.equals(rig.leaderOf(depot)))
                .toList()
                .getLast();
        DepotState state = ((Depot) follower.withoutSpill().members().get(depot).service()).state();
        long counted = state.footprint();
        long real = realBytes(state);

        NAMES.forEach(name -> add(kind, name));
        rig.runSeconds(2);

        long growth = realBytes(state) - real;
        assertThat(growth).isGreaterThan(SLACK_BYTES);
        return growth - (state.footprint() - counted);
    }

    /** Without what has a small, fixed bound for a whole depot: the room left in the arena's pages. */
    private static long realBytes(DepotState state) {
        Arena arena = state.totals.mail.arena;
        return RealSizes.of(state) - RealSizes.of(arena) + arena.usedBytes() + arena.wastedBytes();
    }

    private void add(Kind kind, String name) {
        switch (kind) {
            case AGENTS -> rig.create(name, "host-1");
            // A depot holds on to the last table that was outgrown, so none is large.
            case VALUES -> inTurn(oneOfTen(name), name, (turn, key) -> turn.set(StateKey.bytes(key), new byte[1]));
            case TIMERS -> inTurn("keeper", name, (turn, timer) -> turn.setTimer(timer, Duration.ofDays(1)));
            case OUTBOX -> inTurn("keeper", name, (turn, nobody) -> turn.send(nobody, "waits"));
            case MAILBOX -> {
                rig.await(rig.client.pause("keeper"));
                rig.send("keeper", name);
            }
            case LANES -> {
                rig.on("arrival", (turn, _) -> turn.send("keeper", "hello"));
                rig.create(name, "host-1");
            }
            case OPEN_LANES -> rig.await(rig.client.openLane("ops/" + name, "keeper"));
            case CLOSED_LANES -> {
                rig.on("once", (turn, _) -> Rig.forgetLastLine(turn));
                Sender sender = new ReceiptSender(rig.client.sender("ops/" + name));
                rig.await(sender.ask("keeper", "once"));
                rig.await(rig.client.closeLanes("keeper", "ops/" + name));
            }
            case GRANTED_SENDERS -> {
                Identity person = new Identity(Identity.Role.GRANTED, "user:" + name, List.of(NAMES.getFirst()));
                var grants = RightGrant.of("group:" + NAMES.getFirst(), List.of("send"), "", "");
                rig.await(Revocation.ofPolicy(
                        rig.client,
                        rig.client.call(ClusterMap.ROSTER, new RosterRequest.GrantRights(grants, true, false))));
                rig.await(rig.client.pause("keeper"));
                ClientNode client = rig.cluster.connect(rig.cluster.addClientMachine(), Duration.ofSeconds(10), person);
                rig.await(client.sender(person.name()).send("keeper", "waits"));
                client.close();
            }
            case SOURCES ->
                rig.await(new ReceiptSource(rig.client
                                .source("ops/" + name, rig.await(rig.client.era()))
                                .neverRestarts())
                        .send("keeper", 1, "event"));
            case EFFECTS -> {
                rig.breakerDelay = 1_000 * World.SECOND;
                inTurn("keeper", name, (turn, device) -> turn.effect(Effect.of("breaker", device, "open")));
            }
            case PAUSES -> {
                rig.create(name, "host-1");
                fail(name, name);
            }
            case SKIPS -> {
                String agent = oneOfTen(name);
                fail(agent, name);
                rig.until(() -> !rig.inspect(agent).problem().isEmpty());
                rig.await(rig.client.skip(
                        agent,
                        Objects.requireNonNull(
                                        rig.await(rig.client.diagnose(agent)).failure())
                                .id()));
            }
            case AUDIT -> {
                rig.await(rig.client.pause(oneOfTen(name)));
                rig.await(rig.client.resume(NAMES.get(NAMES.indexOf(name) % 10)));
            }
            case POINTERS -> {
                rig.create(name, "host-1");
                rig.move(name, "host-3");
            }
            case ORDERS -> {
                rig.create(name, "host-1");
                for (int i = 0; i < 16; i++) {
                    rig.move(name, "host-" + (2 - i % 2));
                }
            }
        }
    }

    private String oneOfTen(String name) {
        int number = NAMES.indexOf(name);
        if (number < 10) {
            rig.create(name, "host-1");
        }
        return NAMES.get(number % 10);
    }

    private void fail(String agent, String text) {
        rig.on(text, (_, _) -> {
            throw new IllegalStateException(text);
        });
        rig.send(agent, text);
    }

    private void inTurn(String agent, String name, BiConsumer<Turn, String> action) {
        rig.on("grow", (turn, _) -> {
            Rig.forgetLastLine(turn);
            action.accept(turn, name);
        });
        rig.await(rig.sender.ask(agent, "grow"));
    }
}
