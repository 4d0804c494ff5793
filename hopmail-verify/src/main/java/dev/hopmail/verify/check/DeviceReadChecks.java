package dev.hopmail.verify.check;

import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Outcome.Status;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.check.Ledger.Output;
import dev.hopmail.verify.evidence.Evidence.Reaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A device answers a read with that operation's place in the list, so each reading says where and when it was taken. */
final class DeviceReadChecks {
    private DeviceReadChecks() {}

    static void check(Ledger ledger, Verdict verdict) {
        verdict.needs("answered");
        Map<String, Places.Place> places = Places.of(ledger);
        Map<List<Object>, Integer> lastCommand = new HashMap<>();
        for (Output output : ledger.outputs.values()) {
            if (output.act().verb() == Verb.READ) {
                Places.Place place = Objects.requireNonNull(places.get(output.token()));
                verdict.require(
                        ledger.attempts(output).stream()
                                .allMatch(
                                        attempt -> place.allows(attempt.host()) && EffectChecks.isFor(output, attempt)),
                        () -> output + " is for " + place.hosts() + ", and went to " + ledger.attempts(output));
                verdict.require(
                        ledger.endings(output).size() == 1, () -> output + " ended as " + ledger.endings(output));
                for (Step ending : ledger.endings(output)) {
                    reading(
                            ledger,
                            verdict,
                            output,
                            ending.detail(),
                            lastCommand.getOrDefault(device(ledger, output), -1));
                }
            } else if (output.isForDevice()
                    && ledger.endedAs(output, Status.CONFIRMED)
                    && !ledger.places(output).isEmpty()) {
                lastCommand.put(device(ledger, output), ledger.places(output).getFirst());
            }
        }
    }

    /** The same name is another device at each host. */
    private static List<Object> device(Ledger ledger, Output output) {
        return List.of(
                output.queue(),
                ledger.attempts(output).stream()
                        .findFirst()
                        .map(attempt -> attempt.host())
                        .orElse(""));
    }

    private static void reading(Ledger ledger, Verdict verdict, Output read, String heard, int lastCommand) {
        if (heard.equals(DeviceReading.Status.REFUSED.name()) || heard.equals(DeviceReading.Status.EXPIRED.name())) {
            verdict.saw(heard);
            return;
        }
        verdict.saw("answered");
        int place = Integer.parseInt(heard);
        verdict.require(
                ledger.places(read).contains(place)
                        && ledger.evidence.operations().get(place).reaction() == Reaction.READ,
                () -> read + " heard " + heard + ", which no device said to it");
        verdict.require(
                place > lastCommand,
                () -> read + " passed " + ledger.evidence.operations().get(lastCommand));
    }
}
