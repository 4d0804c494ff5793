package dev.hopmail.verify;

import dev.hopmail.client.Receipt.Status;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Act;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Look;
import dev.hopmail.verify.evidence.Evidence.Operation;
import dev.hopmail.verify.evidence.Evidence.Reaction;
import dev.hopmail.verify.evidence.Evidence.Send;
import dev.hopmail.verify.evidence.Evidence.Sighting;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A small, faultless record that bears on every promise, for tests to add to and spoil. */
final class SampleRun {
    final List<Send> sends = new ArrayList<>();
    final List<Sighting> sightings = new ArrayList<>();
    final List<Operation> operations = new ArrayList<>();
    final List<Guard> guards = new ArrayList<>();
    final Map<String, List<Step>> histories = Map.of("a", new ArrayList<>(), "b", new ArrayList<>());
    final Map<String, String> endings = new HashMap<>(Map.of("a", "", "b", ""));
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
    }

    Evidence evidence() {
        return new Evidence(sends, sightings, operations, guards, histories, endings, Map.of(), List.of());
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
        String token = act(verb, "breaker");
        String id = histories.get("a").getLast().acts().getFirst().effect();
        for (Reaction reaction : reactions) {
            operations.add(new Operation(verb == Verb.OPERATE, host, id, "a", incarnation, "breaker", token, reaction));
        }
        for (String outcome : outcomes) {
            take("a", Cause.OUTCOME, id, outcome);
        }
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
