package dev.hopmail.verify.check;

import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Step.Cause;
import dev.hopmail.verify.evidence.Evidence;
import dev.hopmail.verify.evidence.Evidence.Send;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Evidence, indexed for the checks. */
final class Ledger {
    /** A step in an agent's history. */
    record Taken(String agent, Step step) {}

    /** An act of a committed step. Among one agent's acts, {@code order} rises. */
    record Output(String token, String agent, Step step, Step.Act act, long order) {
        boolean isMail() {
            return act.verb() == Verb.SEND || act.verb() == Verb.CREATE;
        }

        boolean isForDevice() {
            return act.verb() == Verb.OPERATE || act.verb() == Verb.OPERATE_PLAIN || act.verb() == Verb.READ;
        }

        /** Commands with the same one go one at a time. Reads use the connector that stores ids. */
        List<Object> queue() {
            return List.of(agent, act.verb() == Verb.OPERATE_PLAIN, act.target());
        }
    }

    final Evidence evidence;
    /** With the mortals' too, as their heirs got them. */
    final Map<String, List<Step>> histories = new TreeMap<>();
    /** By errand id. */
    final Map<String, Send> sends = new HashMap<>();
    /** By token, and for each agent in the order of its acts. */
    final Map<String, Output> outputs = new LinkedHashMap<>();

    private final Map<Cause, Map<String, List<Taken>>> bySubject = new EnumMap<>(Cause.class);

    private final Map<String, List<Integer>> placesByToken = new HashMap<>();

    Ledger(Evidence evidence) {
        this.evidence = evidence;
        for (int i = 0; i < evidence.operations().size(); i++) {
            placesByToken
                    .computeIfAbsent(evidence.operations().get(i).token(), _ -> new ArrayList<>())
                    .add(i);
        }
        evidence.sends().forEach(send -> sends.put(send.errand().id(), send));
        histories.putAll(evidence.histories());
        evidence.histories().values().stream().flatMap(List::stream).forEach(step -> {
            if (step.copy() != null) {
                histories.computeIfAbsent(step.detail(), _ -> new ArrayList<>()).add(step.copy());
            }
        });
        histories.forEach((agent, steps) -> steps.forEach(step -> index(agent, step)));
    }

    private void index(String agent, Step step) {
        bySubject
                .computeIfAbsent(step.cause(), _ -> new HashMap<>())
                .computeIfAbsent(step.subject(), _ -> new ArrayList<>())
                .add(new Taken(agent, step));
        for (int i = 0; i < step.acts().size(); i++) {
            String token = step.token(agent, i);
            outputs.put(token, new Output(token, agent, step, step.acts().get(i), outputs.size()));
        }
    }

    /** Every step with that cause and subject, in any agent. */
    List<Taken> steps(Cause cause, String subject) {
        return bySubject.getOrDefault(cause, Map.of()).getOrDefault(subject, List.of());
    }

    List<Taken> applied(String errand) {
        return steps(Cause.MAIL, errand);
    }

    List<Evidence.Guard> guards(Evidence.Trial trial) {
        return evidence.guards().stream()
                .filter(guard -> guard.trial() == trial)
                .toList();
    }

    /** The places in the list of operations of the attempts at that effect or read. */
    List<Integer> places(Output act) {
        return placesByToken.getOrDefault(act.token(), List.of());
    }

    List<Evidence.Operation> attempts(Output act) {
        return places(act).stream().map(evidence.operations()::get).toList();
    }

    /** How an effect or a read ended, and then how it was resolved. */
    List<Step> endings(Output act) {
        return steps(
                        act.act().verb() == Verb.READ ? Cause.READING : Cause.OUTCOME,
                        act.act().effect())
                .stream()
                .map(Taken::step)
                .toList();
    }

    boolean endedAs(Output act, Enum<?> status) {
        return !endings(act).isEmpty() && endings(act).getFirst().ending().equals(status.name());
    }

    List<Step> history(String agent) {
        return histories.getOrDefault(agent, List.of());
    }

    static boolean allAt(String agent, List<Taken> steps) {
        return steps.stream().allMatch(taken -> taken.agent().equals(agent));
    }
}
