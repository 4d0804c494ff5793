package dev.hopmail.verify;

import dev.hopmail.client.Receipt.Status;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Flood.Totals;
import dev.hopmail.verify.agent.Sample;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Act;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.agent.Stock;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Evidence.Flow;
import dev.hopmail.verify.evidence.Evidence.Goodput;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Look;
import dev.hopmail.verify.evidence.Evidence.Move;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Reaction;
import dev.hopmail.verify.evidence.Evidence.Send;
import dev.hopmail.verify.evidence.Evidence.Sighting;
import dev.hopmail.verify.evidence.Evidence.Span;
import dev.hopmail.verify.evidence.Evidence.Stage;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A small, faultless record that bears on every promise, for tests to add to and spoil. */
final class SampleRun {
    final List<Send> sends = new ArrayList<>();
    final List<Sighting> sightings = new ArrayList<>();
    final List<Operation> operations = new ArrayList<>();
    final List<Guard> guards = new ArrayList<>();
    final Map<String, List<Step>> histories = new HashMap<>(Map.of("a", new ArrayList<>(), "b", new ArrayList<>()));
    final Map<String, String> endings = new HashMap<>(Map.of("a", "", "b", ""));
    final List<Move> moves = new ArrayList<>();
    final List<Span> wrongClocks = new ArrayList<>();
    final List<Span> blackouts = new ArrayList<>();
    final List<Span> calm = new ArrayList<>(List.of(new Span(0, Long.MAX_VALUE)));
    final List<Goodput> goodput = new ArrayList<>();
    final List<Flow> flows = new ArrayList<>(List.of(new Flow("source", new Totals(100, 7, 0), new Totals(100, 7, 0))));
    long millis = 1_000;
    long incarnation = 1;
    String host = "host-1";
    private long time;

    SampleRun() {
        for (String agent : List.of("a", "b")) {
            take(agent, Cause.ARRIVAL, "", "CREATED");
            apply(agent, send(Via.CREATION, agent, Status.SAVED));
        }
        for (Via via : List.of(Via.SENDER, Via.JAVA, Via.HTTP)) {
            apply("a", send(via, "a", Status.SAVED));
            read(via, Look.READ, 0);
        }
        send(Via.SENDER, "a", Status.REFUSED);
        take("b", Cause.MAIL, act(Verb.SEND, "b"), "a");
        take("a", Cause.TIMER, act(Verb.SET_TIMER, "t"), "t");
        effect(Verb.OPERATE, List.of(Reaction.ACTED, Reaction.REPEATED), "CONFIRMED");
        effect(Verb.OPERATE_PLAIN, List.of(Reaction.ACTED), "UNKNOWN", "CONFIRMED");
        guard(Trial.REPEAT, "DUPLICATE");
        guard(Trial.FOREIGN_NAME, "DENIED");

        Asked expiring = ask(Verb.OPERATE, "breaker", 500);
        end(expiring, "EXPIRED");
        Asked read = ask(Verb.READ, "breaker", millis + 100);
        end(read, Integer.toString(attempt(read, Reaction.READ)));
        end(withdrawn(ask(Verb.OPERATE, Witness.STUBBORN, 0)), "REFUSED");
        take(
                "b",
                Cause.MAIL,
                send(Via.SENDER, "b", Status.SAVED, Task.of(Verb.COMPARE, "")).id(),
                "@ops",
                compared(Sample.FIRST));
        for (Via via : List.of(Via.JAVA, Via.HTTP)) {
            guards.add(new Guard(
                    via, Trial.NOT_SAVED, send(via, "a", Status.REFUSED).id(), "OVERLOADED"));
        }
        take("a", Cause.RETURNED, recalled(), "b~9");
        found(new Task(Verb.PAD, "10", 0, List.of()), Sample.EQUAL);
        found(Task.of(Verb.STORE, ""), Stock.intactAfter(0));
        guard(Trial.LISTING, Guard.ACCEPTED);
        act(Verb.HOP, host);
        effect(Verb.OPERATE, List.of(Reaction.ACTED), "CONFIRMED");
        for (Stage stage : Stage.values()) {
            goodput.add(new Goodput(stage, 10_000, 5_000));
        }
    }

    /** An effect or a read that agent "a" has recorded. */
    record Asked(String token, Act act) {}

    Asked ask(Verb verb, String device, long due) {
        Errand errand = saved(Task.of(verb, device));
        Act act = new Act(verb, device, "effect-" + errand.id(), due, millis);
        return new Asked(take("a", Cause.MAIL, errand.id(), "@ops", act).token("a", 0), act);
    }

    /** Returns its place in the list. */
    int attempt(Asked asked, Reaction reaction) {
        return attempt(asked, reaction, true);
    }

    int attempt(Asked asked, Reaction reaction, boolean answered) {
        Act act = asked.act();
        operations.add(new Operation(
                act.verb() != Verb.OPERATE_PLAIN,
                host,
                act.effect(),
                "a",
                incarnation,
                Witness.device("a", act.verb(), act.target()),
                asked.token(),
                reaction,
                millis,
                act.due(),
                answered));
        return operations.size() - 1;
    }

    void end(Asked asked, String how) {
        take(
                "a",
                asked.act().verb() == Verb.READ ? Cause.READING : Cause.OUTCOME,
                asked.act().effect(),
                how);
    }

    /** An operator orders agent "a" to that host, and is answered well before its next turn. */
    void move(String to, boolean done) {
        moves.add(new Move("a", to, millis + 100, millis + 200, done));
        millis += 300;
    }

    void arrive(String at, String cause) {
        incarnation++;
        String from = host;
        host = at;
        take("a", Cause.ARRIVAL, from, cause);
    }

    Asked withdrawn(Asked asked) {
        guards.add(new Guard(Via.JAVA, Trial.WITHDRAWAL, asked.act().effect(), Long.toString(millis++)));
        return asked;
    }

    /** Has agent "a" write to a name that does not exist, recalls that, and returns its token. */
    String recalled() {
        Errand errand = saved(Task.of(Verb.SEND, "b~9"));
        guards.add(new Guard(Via.JAVA, Trial.RECALLED_MAIL, errand.id(), ""));
        return apply("a", errand).token("a", 0);
    }

    /** Has agent "a" make a comparison that ends that way. */
    void found(Task task, String result) {
        take("a", Cause.MAIL, saved(task).id(), "@ops", new Act(task.verb(), task.target(), result, 0, 0));
    }

    static Act compared(String result) {
        return new Act(Verb.COMPARE, "", result, 0, 0);
    }

    /** By default it was backed up at its end. */
    Evidence.@Nullable Restored restored;

    Evidence evidence() {
        return new Evidence(
                sends,
                sightings,
                operations,
                guards,
                histories,
                endings,
                moves,
                wrongClocks,
                blackouts,
                calm,
                goodput,
                flows,
                List.of(),
                restored != null ? restored : new Evidence.Restored(Long.MAX_VALUE, histories, histories));
    }

    Errand send(Via via, String agent, Status status, Task... tasks) {
        Errand errand = new Errand("errand-" + ++time, List.of(tasks));
        sends.add(new Send(via, "ops", agent, errand, time, time, status, ""));
        return errand;
    }

    Errand saved(Task... tasks) {
        return send(Via.SENDER, "a", Status.SAVED, tasks);
    }

    Step apply(String agent, Errand errand) {
        Act[] acts = errand.tasks().stream()
                .map(task -> new Act(task.verb(), task.target(), "effect-" + errand.id(), 0, 0))
                .toArray(Act[]::new);
        return take(agent, Cause.MAIL, errand.id(), "@ops", acts);
    }

    Step take(String agent, Cause cause, String subject, String detail, Act... acts) {
        List<Step> steps = histories.get(agent);
        steps.add(new Step(
                steps.size(),
                (int) ++time,
                millis,
                incarnation,
                host,
                false,
                false,
                cause,
                subject,
                detail,
                List.of(acts),
                null));
        return steps.getLast();
    }

    /** Has agent "a" do one thing, and returns its token. */
    String act(Verb verb, String target) {
        return apply("a", saved(Task.of(verb, target))).token("a", 0);
    }

    void effect(Verb verb, List<Reaction> reactions, String... outcomes) {
        Asked asked = ask(verb, "breaker", 0);
        reactions.forEach(reaction -> attempt(asked, reaction));
        List.of(outcomes).forEach(outcome -> end(asked, outcome));
    }

    /** Sees agent "a" as it was that many steps ago. */
    void read(Via via, Look look, int stepsAgo) {
        int count = histories.get("a").size() - stepsAgo;
        see(via, look, "", count, count, histories.get("a").get(count - 1).nonce());
    }

    void locate(String problem) {
        see(Via.JAVA, Look.LOCATE, problem, -1, -1, -1);
    }

    void see(Via via, Look look, String problem, int count, int steps, int nonce) {
        sightings.add(
                new Sighting(via, look, "a", ++time, ++time, problem, incarnation, host, count, steps, nonce, ""));
    }

    void guard(Trial trial, String answer) {
        guards.add(new Guard(Via.HTTP, trial, "subject", answer));
    }
}
