package dev.hopmail.verify.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Client;
import dev.hopmail.client.Failure;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a poisoned errand between two good ones, skips it once its agent is paused, and looks for that in the audit. */
final class Skipper implements Runnable {
    /** The audit trail is not promised to be current, so it is read for longer than a deposed leader lasts. */
    private static final int AUDIT_SECONDS = 10;

    private static final int POISONED_NUMBER = 2;

    private final ClientNode client;
    private final String identity;
    private final Script script;
    private final Recorder recorder;
    private final Set<AuditEntry> audited = new HashSet<>();
    /** The lane of the latest errands, if its poisoned one was saved. */
    private @Nullable Lane poisoned;

    Skipper(ClientNode client, String identity, Script script, Recorder recorder) {
        this.client = client;
        this.identity = identity;
        this.script = script;
        this.recorder = recorder;
    }

    static boolean mustSkip(AgentInfo info) {
        return info.phase() == AgentInfo.Phase.PAUSED && info.problem().contains(Witness.POISONED);
    }

    /** Twice, since a repeat must drop nothing more. */
    static void skip(Client client, String agent) {
        Failure failure = JavaDoor.await(client.diagnose(agent)).failure();
        if (failure != null) {
            JavaDoor.await(client.skip(agent, failure.id()));
            JavaDoor.await(client.skip(agent, failure.id()));
        }
    }

    @Override
    public void run() {
        AgentInfo info = new Watcher(recorder).inspect(client, script.taster);
        if (mustSkip(info)) {
            skip(client, script.taster);
            recorder.tried(Via.JAVA, Trial.AUDITED_SKIP, script.taster, findsNewSkip() ? Guard.ACCEPTED : "no entry");
            awaitSkippedReply();
        } else if (info.mailbox() == 0) {
            Task letter = Task.of(Verb.SEND, script.any(script.agents));
            String sender = identity + "/" + script.unique();
            Lane lane = new JavaDoor(client).open(sender, script.taster).lane();
            if (post(sender, lane, 1, script.errand(letter))
                    && post(sender, lane, POISONED_NUMBER, script.errand(letter, Task.of(Verb.POISON, "")))) {
                poisoned = lane;
                post(sender, lane, 3, script.errand(letter, script.hop()));
            }
        }
    }

    private boolean post(String sender, Lane lane, long number, Errand errand) {
        Consumer<Receipt> done = recorder.sending(Via.JAVA, sender, script.taster, errand);
        Receipt receipt = new JavaDoor(client).post(lane, number, errand);
        done.accept(receipt);
        return receipt.acknowledged();
    }

    private void awaitSkippedReply() {
        Lane lane = poisoned;
        poisoned = null;
        if (lane != null) {
            String answer = Guard.ACCEPTED;
            try {
                new JavaDoor(client).reply(lane, POISONED_NUMBER);
            } catch (HopmailException e) {
                answer = e.problem().name();
            }
            recorder.tried(Via.JAVA, Trial.SKIPPED_REPLY, script.taster, answer);
        }
    }

    private boolean findsNewSkip() {
        for (int i = 0; i < AUDIT_SECONDS; i++) {
            if (audited.addAll(JavaDoor.await(client.audit()).stream()
                    .filter(entry ->
                            entry.action().equals("skip") && entry.subject().equals(script.taster))
                    .toList())) {
                return true;
            }
            Crew.sleep(Duration.ofSeconds(1));
        }
        return false;
    }
}
