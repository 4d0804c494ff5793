package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Answer;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Question;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import dev.hopmail.api.Step;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.api.Wait;
import dev.hopmail.client.AgentState;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.TimelyReplies;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.step.MarkedMail;
import dev.hopmail.core.step.WaitNames;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Fault;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seed in which agents that hop ask each other, command and read, amid faults. Answers come early, late, twice or never.
 * Each wait has a ticket, and its step counts its own committed runs under that.
 */
final class StepSimulation {
    private static final List<String> WORKERS = List.of("w0", "w1", "w2", "w3");
    private static final String RETIRED = "retired";
    private static final long PATIENCE = 180 * World.SECOND;

    private static final StateKey<Integer> BEGUN = StateKey.of("begun", Integer.class);
    private static final StateMap<Integer, Integer> RUNS = StateMap.of("runs", Integer.class, Integer.class);
    private static final StateMap<Integer, Answer.Status> COMMANDS =
            StateMap.of("commands", Integer.class, Answer.Status.class);
    private static final StateMap<String, String> ERRORS = StateMap.of("errors", String.class, String.class);

    private static final StateMap<String, Boolean> TIMED_OUT = StateMap.of("timed-out", String.class, Boolean.class);

    record Ticket(String agent, int number, String host, boolean command) {
        String device() {
            return agent + "-" + number;
        }
    }

    record Postponed(Question question, Ticket ticket) {}

    private final long seed;
    private final World world;
    private final Map<String, Integer> actions = new HashMap<>();
    private final Set<Ticket> stepped = new HashSet<>();
    // By their askers, the questions whose answers were seen in a mailbox before their time limits.
    private final Map<String, Set<String>> answeredInTime = new HashMap<>();
    private List<String> hosts = List.of();
    private boolean stormy = true;

    StepSimulation(long seed) {
        this.seed = seed;
        world = new World(seed);
    }

    Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(world.dice())));
    }

    private void play(Plan plan) {
        hosts = plan.shape().hosts();
        SimCluster cluster = new SimCluster(
                world,
                plan.shape(),
                new Software(Map.of("Worker", _ -> new Worker()), _ -> Map.of("rtu", new Device())));
        // A clock that has jumped by an hour sets time limits that far ahead. No client takes part.
        List<Fault> faults = Stream.concat(plan.faults().stream(), Stream.of(Fault.HOST_CRASH, Fault.STRIKE_MID_HOP))
                .filter(fault -> fault != Fault.CLOCK_JUMP && fault != Fault.CLIENT_CRASH)
                .distinct()
                .toList();
        Nemesis nemesis = new Nemesis(cluster, faults);
        cluster.start();
        try (ClientNode client = connect(cluster)) {
            world.await(client.create(RETIRED, "Worker", null, null), PATIENCE);
            WORKERS.forEach(name -> world.await(client.create(name, "Worker", null, null), PATIENCE));
        }
        watchMailboxes(cluster);
        nemesis.start(plan.faultGapNanos());
        world.runFor(plan.stormNanos() / 2);
        stormy = false;
        nemesis.heal();
        ClientNode client = connect(cluster);
        WORKERS.forEach(name -> awaitRest(client, name));
        // For answers that are still to come too late.
        world.runFor(3 * World.SECOND);
        WORKERS.forEach(name -> judge(name, awaitRest(client, name)));
    }

    private void watchMailboxes(SimCluster cluster) {
        long latestClock = cluster.servers().stream()
                .mapToLong(server ->
                        SimMachine.trueMicros(world) + server.machine().greatestSkewMicros())
                .max()
                .orElseThrow();
        cluster.founding().depots().stream()
                .flatMap(depot -> cluster.leader(depot).stream())
                .flatMap(SimServer.Running::agents)
                .filter(agent -> agent.mailbox().size() > 0)
                .forEach(agent -> noteAnswers(agent, latestClock));
        if (stormy) {
            world.after(10 * World.MILLI, () -> watchMailboxes(cluster));
        }
    }

    private void noteAnswers(Resident agent, long micros) {
        agent.mailbox().entries().forEach(entry -> {
            MarkedMail mail = entry.toEntry() instanceof Entry.Letter letter ? MarkedMail.of(letter.payload()) : null;
            if (mail != null && mail.endsWait()) {
                Action.SetTimer limit = agent.memory().timer(WaitNames.ofWait(mail.id()));
                Set<String> timely = answeredInTime.computeIfAbsent(agent.name, _ -> new HashSet<>());
                if (limit != null && micros <= TimelyReplies.dueMicros(limit)) {
                    timely.add(mail.id());
                } else if (limit != null && timely.contains(mail.id())) {
                    world.reach("timely answer waits until its limit");
                }
            }
        });
    }

    private static ClientNode connect(SimCluster cluster) {
        return cluster.connect(cluster.addClientMachine(), Duration.ofNanos(PATIENCE));
    }

    private AgentState awaitRest(ClientNode client, String name) {
        for (long began = world.now(); ; world.runFor(World.SECOND / 2)) {
            AgentState state = world.await(client.peek(name), PATIENCE);
            if (state.values().keySet().stream().noneMatch(WaitNames::isReserved) || world.now() - began > PATIENCE) {
                return state;
            }
        }
    }

    private void judge(String name, AgentState state) {
        assertThat(state.get(ERRORS)).isEmpty();
        assertThat(state.get(RUNS).keySet())
                .as("the waits of %s whose steps ran", name)
                .containsExactlyElementsOf(
                        IntStream.range(0, state.get(BEGUN).orElse(0)).boxed().toList());
        assertThat(state.get(TIMED_OUT).keySet())
                .as("the questions of %s that timed out, though their answers were saved in time", name)
                .noneMatch(answeredInTime.getOrDefault(name, Set.of())::contains);
        assertThat(state.get(RUNS).values()).as("the runs of each step").allMatch(runs -> runs == 1);
        assertThat(state.values().keySet()).noneMatch(WaitNames::isReserved);
        state.get(COMMANDS)
                .forEach((number, status) -> assertThat(actions.getOrDefault(name + "-" + number, 0))
                        .as("the actions of %s's command %d, which is %s", name, number, status)
                        .isBetween(
                                status == Answer.Status.OK ? 1 : 0,
                                status == Answer.Status.OK || status == Answer.Status.UNKNOWN ? 1 : 0));
    }

    private Duration someTime() {
        return Duration.ofNanos(world.dice().anyScale(World.MILLI, 2 * World.SECOND));
    }

    final class Worker implements Agent {
        @Override
        public void onArrival(Turn turn, Arrival arrival) {
            if (turn.self().equals(RETIRED)) {
                turn.retire();
            } else if (turn.get(BEGUN).isEmpty()) {
                turn.set(BEGUN, 0);
                turn.setTimer("work", Duration.ZERO);
            }
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            if (timer.payload().is(Postponed.class)) {
                Postponed postponed = timer.payload().as(Postponed.class);
                turn.answer(postponed.question(), postponed.ticket());
            } else if (stormy) {
                work(turn);
                turn.setTimer("work", Duration.ofMillis(100));
            }
        }

        private void work(Turn turn) {
            if (world.dice().chance(0.7)) {
                Ticket ticket = ticket(turn);
                begin(turn, ticket).then("one", ticket);
            } else {
                List<Ticket> tickets = new ArrayList<>();
                for (int left = world.dice().between(0, 3); left > 0; left--) {
                    tickets.add(ticket(turn));
                }
                turn.all(tickets.stream().map(each -> begin(turn, each)).toList())
                        .then("several", tickets);
            }
            if (world.dice().chance(0.2)) {
                turn.hop(world.dice().pick(hosts));
            }
        }

        private Ticket ticket(Turn turn) {
            int number = turn.get(BEGUN, 0);
            turn.set(BEGUN, number + 1);
            return new Ticket(turn.self(), number, turn.host(), world.dice().chance(0.2));
        }

        private Wait begin(Turn turn, Ticket ticket) {
            if (ticket.command()) {
                return turn.command(
                        Effect.at(turn.host(), "rtu", ticket.device(), true).within(someTime()));
            } else if (world.dice().chance(0.15)) {
                return turn.ask(DeviceRead.at(turn.host(), "rtu", ticket.device(), ticket)
                        .within(someTime()));
            }
            return turn.ask(world.dice().chance(0.15) ? RETIRED : world.dice().pick(WORKERS), ticket, someTime());
        }

        @Step
        void one(Turn turn, Answer answer, Ticket ticket) {
            note(turn, answer, ticket);
            if (stormy && world.dice().chance(0.3)) {
                work(turn);
            }
        }

        @Step
        void several(Turn turn, List<Answer> answers, List<Ticket> tickets) {
            if (answers.size() != tickets.size()) {
                turn.map(ERRORS).put("group", answers + " for " + tickets);
                return;
            }
            IntStream.range(0, tickets.size()).forEach(i -> note(turn, answers.get(i), tickets.get(i)));
        }

        private void note(Turn turn, Answer answer, Ticket ticket) {
            turn.map(RUNS).merge(ticket.number(), 1, Integer::sum);
            if (answer.status() == Answer.Status.TIMED_OUT) {
                turn.map(TIMED_OUT).put(answer.id(), true);
            }
            if (ticket.command()) {
                turn.map(COMMANDS).put(ticket.number(), answer.status());
            }
            if (ticket.command()
                    ? !answer.from().equals(ticket.device())
                    : answer.ok() && !answer.as(Ticket.class).equals(ticket)) {
                turn.map(ERRORS).put("another's answer", answer + " for " + ticket);
            }
            world.reach("step after " + answer.status());
            if (!turn.host().equals(ticket.host())) {
                world.reach("step on another host");
            }
            if (!stepped.add(ticket)) {
                world.reach("step ran again");
            }
        }

        @Override
        public void onMessage(Turn turn, Message message) {
            if (turn.question().isEmpty()) {
                turn.map(ERRORS).put("stray mail", message.payload().toString());
                return;
            }
            Ticket ticket = message.as(Ticket.class);
            Postponed later = new Postponed(turn.question().orElseThrow(), ticket);
            switch (world.dice().between(0, 5)) {
                case 0 -> turn.reject("not now");
                case 1 -> turn.setTimer(later.question().id(), turn.now().plus(someTime()), later);
                case 2 -> {
                    turn.reply(ticket);
                    turn.reply("again");
                }
                case 3 -> {}
                default -> turn.reply(ticket);
            }
        }

        @Override
        public void onUndeliverable(Turn turn, Undeliverable mail) {
            turn.map(ERRORS).put("stray return", mail.toString());
        }
    }

    /** Stores no ids, and now and then refuses or loses its answer. */
    private final class Device implements Connector {
        @Override
        public boolean storesIds() {
            return false;
        }

        @Override
        public CompletableFuture<Result> perform(Command command) {
            if (world.dice().chance(0.15)) {
                return CompletableFuture.completedFuture(new Result(false, "jammed"));
            }
            actions.merge(command.device(), 1, Integer::sum);
            return world.dice().chance(0.1)
                    ? CompletableFuture.failedFuture(new TimeoutException("the answer was lost"))
                    : CompletableFuture.completedFuture(new Result(true, ""));
        }

        @Override
        public CompletableFuture<Value> read(Command query) {
            return CompletableFuture.completedFuture(Value.of(Payload.of(query.payload())));
        }
    }
}
