package dev.hopmail.sim.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.check.Letter;
import dev.hopmail.sim.check.NeverLost;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creates the first agents, and does what a person on call would: resumes, resolves, withdraws, and now and then meddles. */
final class Operator {
    private final Stage stage;
    private final ClientNode client;
    private boolean listing;

    Operator(Stage stage, ClientNode client) {
        this.stage = stage;
        this.client = client;
    }

    /** Keeps trying, since mail for the name is already on its way. */
    void create(String name) {
        stage.ledger.expect(name);
        String host = stage.dice.chance(0.5) ? null : stage.dice.pick(stage.hosts);
        stage.call(name, () -> client.create(name, Worker.TYPE, host, null), _ -> {}, problem -> {
            if (problem != Problem.NAME_TAKEN) {
                stage.world.after(100 * World.MILLI, () -> create(name));
            }
        });
    }

    void meddle() {
        String agent = stage.anyAgent();
        if (Worker.mayRetire(agent) && stage.dice.chance(0.3)) {
            stage.ledger.retiring(agent);
            retire(agent);
        } else {
            stage.call(agent, () -> client.pause(agent), _ -> {}, _ -> {});
        }
    }

    /** Races a letter that is on its way, and at times purges its receiver as soon as the recall is answered. */
    void recall() {
        List<Letter> letters = stage.ledger.neverLost().underWay();
        if (letters.isEmpty()) {
            return;
        }
        Letter letter = stage.dice.pick(letters);
        String sender = letter.sender();
        String receiver = stage.dice.chance(0.5) ? letter.receiver() : null;
        boolean discard = stage.dice.chance(0.3);
        NeverLost.Recall recall = stage.ledger.neverLost().recalling(sender, receiver, discard);
        stage.call(
                sender,
                () -> client.recall(sender, receiver, discard),
                _ -> {
                    recall.answered();
                    stage.world.reach(discard ? "mail discarded" : "recall finished");
                    if (discard && stage.busy()) {
                        pauseAndPurge(letter);
                    }
                },
                problem -> {
                    if (problem == Problem.CONFLICT) {
                        recall.refused();
                    }
                });
    }

    /** The recalled letter is by now in its receiver's mailbox, or never will be. */
    private void pauseAndPurge(Letter recalled) {
        String agent = recalled.receiver();
        Runnable purged = () -> stage.ledger.neverLost().neverAppliedFromNow(recalled);
        stage.call(agent, () -> client.pause(agent), _ -> purge(agent, purged), _ -> {});
    }

    /** Others write to a name as soon as its creation is sent, and a recall may have stopped that. */
    void createMissing() {
        stage.ledger.names().stream()
                .filter(name -> stage.ledger.oneIncarnation().turns(name) == 0)
                .filter(stage.ledger.neverLost()::creationWasRecalled)
                .toList()
                .forEach(this::create);
    }

    /** Repeats the creations and retirements that a restore may have taken back. */
    void catchUp() {
        stage.ledger.names().stream()
                .filter(name -> stage.ledger.oneIncarnation().turns(name) == 0)
                .toList()
                .forEach(this::create);
        stage.ledger.toldToRetire().forEach(this::retire);
    }

    private void retire(String agent) {
        stage.call(agent, () -> client.retire(agent), _ -> {}, problem -> {
            if (problem != Problem.RETIRED) {
                stage.world.after(100 * World.MILLI, () -> retire(agent));
            }
        });
    }

    CompletableFuture<List<AgentInfo>> list() {
        return client.agents(new ServerRequest.ListAgents("", 1_000, "", "", "", null));
    }

    void makeRounds() {
        if (listing) {
            return;
        }
        listing = true;
        stage.call(
                "",
                this::list,
                agents -> {
                    listing = false;
                    agents.forEach(this::attend);
                },
                _ -> listing = false);
    }

    private void attend(AgentInfo agent) {
        String name = agent.name();
        boolean paused = agent.phase() == AgentInfo.Phase.PAUSED;
        if (paused && stage.busy() && stage.dice.chance(stage.extras.purge())) {
            purge(name, () -> {});
        } else if (paused) {
            stage.call(name, () -> client.resume(name), _ -> stage.world.reach("paused agent resumed"), _ -> {});
        }
        if (agent.unfinishedEffects() > 0) {
            stage.call(name, () -> client.inspect(name), this::resolve, _ -> {});
        }
    }

    private void purge(String agent, Runnable then) {
        List<Letter> saved = stage.ledger.purging(agent);
        stage.call(
                agent,
                () -> client.purge(agent),
                _ -> {
                    stage.world.reach("mailbox purged");
                    stage.ledger.purged(agent, saved);
                    then.run();
                },
                problem -> {
                    if (problem == Problem.CONFLICT) {
                        stage.ledger.purgeRefused(agent);
                    }
                });
    }

    private void resolve(AgentInfo agent) {
        for (AgentInfo.PendingEffect effect : agent.effects()) {
            if (effect.unknown()) {
                boolean acted = stage.ledger.effectsOnce().inspect(effect.id());
                boolean hostsOff = !acted && stage.ledger.effectsOnce().doubted(effect.id());
                stage.call(
                        agent.name(),
                        () -> acted
                                ? client.resolve(agent.name(), effect.id(), true)
                                : client.resolveWithPathClear(agent.name(), effect.id(), hostsOff),
                        _ -> {},
                        _ -> {});
            } else if (stage.busy() && stage.dice.chance(0.1)) {
                stage.ledger.effectsOnce().withdrawing(effect.id());
                stage.call(
                        agent.name(),
                        () -> client.withdraw(agent.name(), effect.id()),
                        _ -> stage.world.reach("effect withdrawn"),
                        _ -> {});
            }
        }
    }
}
