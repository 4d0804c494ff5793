package dev.hopmail.verify.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.tls.Credentials;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Every client of one run. */
public final class Load implements AutoCloseable {
    /** Shorter than most faults, so that sends end as refused or unknown. */
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(20);
    private static final int MAILERS = 4;
    private static final int LANES = 6;
    private static final int RACERS = 2;

    private final Target target;
    private final Recorder recorder;
    private final List<Runnable> closers = new ArrayList<>();
    private final List<Mailer> mailers = new ArrayList<>();
    private final List<String> httpAddresses;
    private final ClientNode patient;
    private final Script script;
    private final Watcher watcher;
    private final Guards guards;
    private final Mailer usher;
    private final Ending ending;
    private final Overload overload;

    public Load(Target target, Devices devices, Recorder recorder, long seed, boolean overloaded) {
        this.target = target;
        this.recorder = recorder;
        patient = connect(target.admin(), LONG_TIMEOUT);
        ClusterMap map = JavaDoor.await(patient.topology()).map();
        httpAddresses = map.seeds().stream().map(Names::httpAddressOf).toList();
        String run = "verify-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
        script = new Script(run, map.hosts().stream().map(ClusterMap.Host::name).toList(), seed, overloaded);
        watcher = new Watcher(recorder);
        guards = new Guards(script, recorder, nameIn(target.admin()), nameIn(target.sender()), nameIn(target.reader()));
        usher = mailer(patient, guards.admin());
        ending = new Ending(patient, script, watcher, usher, devices);
        overload = new Overload(patient, mailer(patient, guards.admin()), script, recorder);
    }

    /**
     * Keeps the cluster busy while {@code faults} runs, and then waits for it to come to rest.
     *
     * @param rate pipelined messages a second. With what they set off, the agents take about four times as many turns.
     */
    public Evidence run(int rate, Runnable faults) {
        for (String agent : script.lasting) {
            if (!usher.create(agent)) {
                throw new HopmailException(
                        Problem.CONFLICT, "could not create " + agent + "; \"hopmail status\" must be healthy first");
            }
        }
        try (Crew crew = new Crew()) {
            hire(crew, rate);
            Runnable announced = () -> {
                recorder.tell("the load has started");
                faults.run();
            };
            if (script.sinks.isEmpty()) {
                announced.run();
            } else {
                overload.around(announced);
            }
            awaitAnswers();
        }
        recorder.tell("waiting for the agents to come to rest");
        Map<String, String> endings = ending.settle(() -> mailers.stream().allMatch(Mailer::hasAllReceipts));
        return recorder.finish(ending.histories(), endings, overload.flows());
    }

    /** A slow machine may not have answered at each door yet, which would leave a promise unchecked. */
    private void awaitAnswers() {
        long deadline = System.nanoTime() + Ending.PATIENCE.toNanos();
        while (!(recorder.hasAnswers(Via.JAVA)
                        && recorder.hasAnswers(Via.HTTP)
                        && recorder.hasTried(Trial.WITHDRAWAL)
                        && recorder.hasTried(Trial.RECALLED_MAIL))
                && System.nanoTime() - deadline < 0) {
            Crew.sleep(millis(500));
        }
    }

    private void hire(Crew crew, int rate) {
        Client hasty = connect(target.admin(), SHORT_TIMEOUT);
        Client hastySender = connect(target.sender(), SHORT_TIMEOUT);
        JavaDoor admin = new JavaDoor(hasty);
        JavaDoor sender = new JavaDoor(hastySender);
        JavaDoor reader = new JavaDoor(connect(target.reader(), SHORT_TIMEOUT));
        HttpDoor httpAdmin = http(target.admin());
        HttpDoor httpSender = http(target.sender());
        HttpDoor httpReader = http(target.reader());

        for (int i = 0; i < MAILERS; i++) {
            Mailer mailer = i % 2 == 0 ? mailer(patient, guards.admin()) : mailer(hastySender, guards.sender());
            // A burst has two messages on average.
            crew.repeat(Duration.ofSeconds(2 * MAILERS).dividedBy(rate), mailer::burst);
        }
        for (String agent : script.hot) {
            crew.repeat(millis(100), () -> usher.send(agent, script.errand(script.hop())));
        }
        for (String agent : script.agents.subList(0, LANES)) {
            crew.repeat(millis(150), new LaneCaller<>(sender, guards.sender(), agent, script, recorder));
            crew.repeat(millis(150), new LaneCaller<>(httpSender, guards.sender(), agent, script, recorder));
        }
        for (int i = 0; i < RACERS; i++) {
            crew.repeat(millis(200), new LaneRacer<>(sender, guards.sender(), script, recorder));
            crew.repeat(millis(200), new LaneRacer<>(httpSender, guards.sender(), script, recorder));
        }
        crew.repeat(millis(1_000), this::tour);
        crew.repeat(millis(5_000), () -> usher.send(script.any(script.agents), script.huge()));
        crew.repeat(millis(300), new BatchCaller(httpSender, guards.sender(), script, recorder));
        crew.repeat(millis(500), new Skipper(patient, guards.admin(), script, recorder));
        crew.repeat(millis(1_000), new Recaller(patient, mailer(patient, guards.admin()), script, recorder));
        crew.repeat(millis(200), () -> {
            AgentInfo fitter = ending.attend(script.fitter);
            if (fitter.mailbox() + fitter.unfinishedEffects() == 0) {
                usher.deliver(script.fitter, script.hopeless());
            }
        });
        if (!script.sinks.isEmpty()) {
            script.agents.forEach(agent -> crew.repeat(millis(5_000), () -> overload.lighten(agent)));
            String full = overload.fullSink();
            Mailer knocker = mailer(hastySender, guards.sender());
            crew.repeat(millis(100), () -> knocker.send(full, script.errand()));
            crew.repeat(millis(150), new LaneCaller<>(sender, guards.sender(), full, script, recorder));
            crew.repeat(millis(150), new LaneCaller<>(httpSender, guards.sender(), full, script, recorder));
            crew.repeat(millis(200), () -> ending.attend(full));
        }
        Collection<String> living = new ConcurrentLinkedQueue<>(script.lasting);
        hireOnlookers(crew, living);
        crew.repeat(millis(300), new Lister(httpReader, living, script, recorder));
        for (String keeper : script.keepers) {
            crew.repeat(millis(300), () -> {
                usher.deliver(keeper, script.restocking());
                watcher.state(script.chance(0.8) ? new JavaDoor(patient) : httpReader, keeper, true);
            });
        }
        for (String courier : script.couriers) {
            crew.repeat(millis(200), () -> {
                if (ending.attend(courier).mailbox() == 0) {
                    usher.send(courier, script.leg());
                    usher.send(courier, script.leg());
                }
            });
        }
        crew.repeat(millis(1_000), () -> guards.closedLane(sender, hasty));
        crew.repeat(millis(1_000), () -> guards.closedLane(httpSender, hasty));
        for (Door<?> door : List.of(reader, httpReader, admin)) {
            crew.repeat(millis(200), () -> watcher.state(door, script.any(script.agents), script.chance(0.5)));
            crew.repeat(millis(30), () -> watcher.locate(door, script.any(script.agents)));
            crew.repeat(millis(30), () -> watcher.locate(door, script.any(script.hot)));
        }
        crew.repeat(millis(250), new CalmWatcher(connect(target.admin(), SHORT_TIMEOUT), recorder));
        crew.repeat(millis(20), () -> ending.attend(script.any(script.agents)));
        crew.repeat(millis(300), () -> {
            String agent = script.any(script.agents);
            String host = script.host();
            recorder.move(agent, host, () -> JavaDoor.await(hasty.move(agent, host)));
        });
        crew.repeat(millis(500), () -> guards.roles(admin, sender, reader));
        crew.repeat(millis(500), () -> guards.roles(httpAdmin, httpSender, httpReader));
        crew.repeat(millis(500), () -> guards.rivals(hasty, patient));
        Mailer rival = mailer(hasty, guards.admin());
        for (int i = 0; i < 3; i++) {
            crew.repeat(millis(300), () -> lifeOfAMortal(rival, reader));
        }
    }

    /**
     * A client stays with a leader for as long as that answers anything. So one that only writes soon finds the new
     * leader, while one that only asks, and often, would stay with a deposed leader that went on answering.
     */
    private void hireOnlookers(Crew crew, Collection<String> living) {
        Client writing = connect(target.admin(), LONG_TIMEOUT);
        JavaDoor onlooker = new JavaDoor(connect(target.reader(), SHORT_TIMEOUT));
        Mailer writer = mailer(writing, guards.admin());
        for (String sitter : script.sitters) {
            Task goBack = Task.of(Verb.HOP, script.seatOf(sitter));
            crew.repeat(millis(60), () -> watcher.locate(onlooker, sitter));
            crew.repeat(millis(250), () -> {
                if (writer.deliver(sitter, script.chance(0.1) ? script.errand(goBack) : script.errand())) {
                    watcher.state(onlooker, sitter, true);
                }
            });
        }
        crew.repeat(millis(15), () -> watcher.locate(onlooker, script.unique()));
        crew.repeat(millis(400), () -> {
            String newborn = script.newMortal();
            if (writer.create(newborn)) {
                living.add(newborn);
                watcher.locate(onlooker, newborn);
            }
        });
    }

    /** An agent hops in every arrival, with mail, timers and effects waiting. */
    private void tour() {
        String agent = script.any(script.agents);
        usher.send(agent, script.errand(script.roam()));
        for (int i = 0; i < 4; i++) {
            usher.send(agent, script.luggage());
            Crew.sleep(millis(script.upTo(40)));
        }
    }

    /** An agent and a client race to create it, mail races its retirement, and then its name is tried again. */
    private void lifeOfAMortal(Mailer rival, Door<?> reader) {
        String mortal = script.newMortal();
        String penFriend = script.any(script.agents);
        Task write = Task.of(Verb.SEND, mortal);
        usher.send(penFriend, script.errand(write));
        usher.send(script.any(script.agents), script.errand(Task.of(Verb.CREATE, mortal), write));
        // Under load the client would win nearly every close race.
        Crew.sleep(millis(script.upTo(script.chance(0.3) ? 1_000 : 40)));
        rival.create(mortal);
        for (int i = 0; i < 8; i++) {
            Task task = i == 4 ? Task.of(Verb.RETIRE, "") : script.hop();
            rival.send(mortal, script.errand(task, Task.of(Verb.SEND, penFriend)));
            usher.send(penFriend, script.errand(write));
            Crew.sleep(millis(script.upTo(60)));
        }
        usher.send(penFriend, script.errand(Task.of(Verb.CREATE, mortal)));
        rival.create(mortal);
        watcher.locate(reader, mortal);
    }

    private static Duration millis(int millis) {
        return Duration.ofMillis(millis);
    }

    private static String nameIn(Path credentials) {
        return Credentials.load(credentials).identity().name();
    }

    private Mailer mailer(Client client, String identity) {
        mailers.add(new Mailer(client, identity, script, recorder));
        return mailers.getLast();
    }

    private ClientNode connect(Path credentials, Duration timeout) {
        // A first handshake may take longer than a short timeout, so these clients dial when they are first used.
        Network network = new Network(Credentials.load(credentials));
        ClientNode client = Hopmail.client(network, target.seeds(), timeout, null);
        closers.add(client::close);
        closers.add(network::close);
        return client;
    }

    private HttpDoor http(Path credentials) {
        HttpDoor door = new HttpDoor(httpAddresses, credentials);
        closers.add(door::close);
        return door;
    }

    @Override
    public void close() {
        closers.forEach(Runnable::run);
    }
}
