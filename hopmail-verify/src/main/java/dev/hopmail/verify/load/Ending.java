package dev.hopmail.verify.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Transcripts;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Brings a run's agents to rest once the load and the faults have stopped, and reads their histories. */
final class Ending {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Client client;
    private final Script script;
    private final Watcher watcher;
    private final Mailer mailer;
    private final Devices devices;
    private final Set<String> created = ConcurrentHashMap.newKeySet();
    private final Map<String, AgentInfo> lastSeen = new ConcurrentHashMap<>();

    Ending(Client client, Script script, Watcher watcher, Mailer mailer, Devices devices) {
        this.client = client;
        this.script = script;
        this.watcher = watcher;
        this.mailer = mailer;
        this.devices = devices;
    }

    /** Inspects an agent, resolves its unknown effects, withdraws endless ones, and resumes it if it threw because it was asked to. */
    AgentInfo attend(String agent) {
        AgentInfo info = watcher.inspect(client, agent);
        for (AgentInfo.PendingEffect effect : info.effects()) {
            if (effect.unknown()) {
                watcher.recorder()
                        .tried(Via.JAVA, Trial.UNKNOWN_OUTCOME, effect.id(), Integer.toString(effect.attempts()));
                resolve(agent, effect.id());
            } else if (effect.device().equals(Witness.STUBBORN) && effect.deadline() == null && effect.attempts() > 1) {
                JavaDoor.await(client.withdraw(agent, effect.id()));
                watcher.recorder()
                        .tried(Via.JAVA, Trial.WITHDRAWAL, effect.id(), Long.toString(System.currentTimeMillis()));
            }
        }
        if (info.phase() == AgentInfo.Phase.PAUSED && info.problem().contains(Witness.TANTRUM)) {
            JavaDoor.await(client.resume(agent));
        }
        return info;
    }

    private void resolve(String agent, String id) {
        try {
            JavaDoor.await(
                    devices.hasActed(id)
                            ? client.resolve(agent, id, true)
                            : client.resolveWithPathClear(agent, id, false));
        } catch (HopmailException e) {
            // A host may still send it, or it has acted since the look. A later round looks again.
            if (e.problem() != Problem.CONFLICT) {
                throw e;
            }
        }
    }

    /** Returns what each agent still waited for after {@link #PATIENCE}. */
    Map<String, String> settle(BooleanSupplier sendersDone) {
        return Rest.outlast(() -> awaitRest(sendersDone));
    }

    /** All are at rest once two rounds find the same turns, and no work. */
    private Rest awaitRest(BooleanSupplier sendersDone) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        Map<String, String> endings = new ConcurrentHashMap<>();
        for (int quietRounds = 0; quietRounds < 2 && (endings.isEmpty() || System.nanoTime() - deadline < 0); ) {
            Crew.sleep(Duration.ofMillis(300));
            boolean done = sendersDone.getAsBoolean();
            try (Crew crew = new Crew()) {
                Stream.concat(script.lasting.stream(), script.mortals.stream())
                        .forEach(agent -> crew.once(() -> endings.put(agent, waitsFor(agent))));
            }
            endings.put("the senders", done ? "" : "some sends have no receipt");
            quietRounds = Rest.reached(endings) ? quietRounds + 1 : 0;
        }
        return new Rest(
                endings, lastSeen.values().stream().mapToLong(Ending::backlog).sum());
    }

    private static long backlog(AgentInfo info) {
        return (long) info.mailbox() + info.outbox() + info.unfinishedEffects();
    }

    private String waitsFor(String agent) {
        try {
            return Witness.isMortal(agent) ? retire(agent) : work(agent);
        } catch (HopmailException e) {
            return e.problem() == Problem.RETIRED && Witness.isMortal(agent) ? "" : e.problem() + ": " + e.getMessage();
        }
    }

    private String work(String agent) {
        AgentInfo info = attend(agent);
        if (Skipper.mustSkip(info)) {
            Skipper.skip(client, agent);
        }
        if (script.sinks.contains(agent) && info.phase() == AgentInfo.Phase.PAUSED) {
            JavaDoor.await(client.resume(agent));
        }
        AgentInfo before = lastSeen.put(agent, info);
        boolean idle = info.phase() == AgentInfo.Phase.RUNNING
                && backlog(info) == 0
                && before != null
                && before.turns() == info.turns();
        return idle && info.timers() == 0 ? "" : info.toString();
    }

    /** Mail waits for a name that was never created, so every mortal is created before it is retired. */
    private String retire(String mortal) {
        if (!created.contains(mortal) && !mailer.create(mortal)) {
            return "it cannot be created";
        }
        created.add(mortal);
        AgentInfo info = watcher.inspect(client, mortal);
        JavaDoor.await(client.retire(mortal));
        return info.toString();
    }

    /** An agent that cannot be read has none, so all its mail counts as lost. */
    Map<String, List<Step>> histories() {
        return histories(client, watcher, watcher.recorder().transcripts, script.lasting);
    }

    static Map<String, List<Step>> histories(
            Client client, Watcher watcher, Transcripts transcripts, Collection<String> agents) {
        Map<String, List<Step>> histories = new ConcurrentHashMap<>();
        try (Crew crew = new Crew()) {
            for (String agent : agents) {
                crew.once(() -> histories.put(
                        agent, transcripts.history(agent, watcher.state(new JavaDoor(client), agent, false))));
            }
        }
        return new TreeMap<>(histories);
    }
}
