package dev.hopmail.sim.load;

import dev.hopmail.client.Client;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.Letter;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One life of a client that sends through a {@link Sender}, asks, reads and moves agents. */
final class Customer {
    private static final Set<Problem> REFUSALS =
            Set.of(Problem.OVERLOADED, Problem.OUT_OF_ORDER, Problem.RETIRED, Problem.FENCED, Problem.UNKNOWN_AGENT);

    private final Stage stage;
    private final Ledger ledger;
    private final Client client;
    private final String name;
    private final String stream;
    private final Sender sender;

    Customer(Stage stage, Client client, String name) {
        this.stage = stage;
        this.client = client;
        this.name = name;
        ledger = stage.ledger;
        stream = name + "#" + ledger.nextId();
        sender = client.sender(name);
    }

    void act() {
        String agent = stage.anyAgent();
        switch (stage.dice.between(0, 9)) {
            case 0, 1 -> ask(agent);
            case 2 -> read(agent);
            case 3 -> peek(agent);
            case 4 -> move(agent);
            default -> {
                for (int left = stage.dice.oneOf(1, 1, 2, 6); left > 0; left--) {
                    send(agent);
                }
                if (stage.extras.unruly() && stage.dice.chance(0.1)) {
                    var _ = sender.close();
                }
            }
        }
    }

    /** Gives an agent a backlog that is longer than a lane's window, with questions among it. */
    void flood(String agent, int letters) {
        for (int i = 0; i < letters; i++) {
            if (stage.dice.chance(0.1)) {
                ask(agent);
            } else {
                send(agent);
            }
        }
    }

    private void send(String agent) {
        Letter letter = ledger.outsideLetter(name, stream, agent);
        if (stage.extras.unruly() && stage.dice.chance(0.5)) {
            CompletableFuture<Receipt> unwanted = sender.send(agent, stage.payload(letter.id()));
            stage.world.after(stage.dice.anyScale(World.MILLI, World.SECOND), () -> unwanted.cancel(false));
            return;
        }
        stage.call(
                agent,
                () -> sender.send(agent, stage.payload(letter.id())).exceptionally(Receipt::of),
                receipt -> {
                    stage.world.trace(() -> letter + " " + receipt);
                    stage.world.reach("sender's receipt " + receipt.status());
                    if (receipt.acknowledged()) {
                        ledger.appliedOnce().acknowledged(letter);
                    } else if (receipt.status() == Receipt.Status.REFUSED) {
                        ledger.neverLost().refused(letter);
                        stage.told(agent, false, Objects.requireNonNull(receipt.problem()));
                    }
                },
                problem -> {
                    if (stage.era == 0) {
                        stage.world.fail(new AssertionError("a send's future failed with " + problem));
                    }
                });
    }

    private void ask(String agent) {
        Letter letter = ledger.outsideLetter(name, stream, agent);
        // It may share the answer to an opening of the lane that was sent before the agent existed.
        stage.hear(
                agent,
                false,
                sender.ask(agent, stage.payload(letter.id())),
                reply -> {
                    ledger.appliedOnce().answered(letter, reply);
                    ledger.rejects().heard(letter, false);
                },
                problem -> {
                    if (REFUSALS.contains(problem)) {
                        ledger.neverLost().refused(letter);
                    } else if (problem == Problem.REJECTED) {
                        ledger.rejects().heard(letter, true);
                    }
                });
    }

    private void read(String agent) {
        int turns = ledger.oneIncarnation().turns(agent);
        List<Letter> saved = ledger.appliedOnce().awaitedBy(agent);
        stage.call(
                agent,
                () -> client.read(agent),
                state -> {
                    ledger.oneIncarnation().read(agent, turns, state);
                    ledger.appliedOnce().readAfter(saved);
                },
                _ -> {});
    }

    private void peek(String agent) {
        int turns = ledger.oneIncarnation().turns(agent);
        stage.call(
                agent,
                () -> client.peek(agent),
                state -> ledger.oneIncarnation().read(agent, turns, state),
                _ -> {});
    }

    void move(String agent) {
        if (!agent.startsWith("pinned")) {
            String host = stage.dice.pick(stage.hosts);
            stage.ledger.effectsOnce().moving(agent, host);
            stage.call(agent, () -> client.move(agent, host), _ -> stage.world.reach("moved by a client"), _ -> {});
        }
    }
}
