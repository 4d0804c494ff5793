package dev.hopmail.verify.check;

import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Sample;
import dev.hopmail.verify.agent.Stock;
import dev.hopmail.verify.check.Ledger.Output;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Trial;
import java.util.HashMap;
import java.util.Map;

/** Checks what witnesses and clients found when they compared messages, replies and state with what was written. */
final class ByteChecks {
    private ByteChecks() {}

    static void check(Ledger ledger, Verdict verdict) {
        verdict.needs("small messages", "stored values");
        GuardChecks.expect(ledger, verdict, Trial.READ_BYTES, Guard.ACCEPTED);
        GuardChecks.expect(ledger, verdict, Trial.REPLIED_BYTES, Guard.ACCEPTED);
        Map<String, Integer> changes = new HashMap<>();
        for (Output output : ledger.outputs.values()) {
            String found = output.act().effect();
            if (output.act().verb() == Verb.PAD) {
                int size = Integer.parseInt(output.act().target());
                verdict.saw(size < 8 << 10 ? "small messages" : size < 1 << 20 ? "messages over 8 KiB" : "over 1 MiB");
                verdict.require(found.equals(Sample.EQUAL), () -> "a message changed on its way to " + output);
            } else if (output.act().verb() == Verb.STORE) {
                String due = Stock.intactAfter(changes.merge(output.agent(), 1, Integer::sum) - 1);
                verdict.saw("stored values");
                verdict.require(found.equals(due), () -> due + " was due in " + output);
            }
        }
    }
}
