package dev.hopmail.verify.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Client;
import dev.hopmail.client.Failure;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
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

/** Sends a poisoned errand between two good ones, skips it once its agent is paused, and looks for that in the audit. */
final class Skipper implements Runnable {
    /** The audit trail is not promised to be current, so it is read for longer than a deposed leader lasts. */
    private static final int AUDIT_SECONDS = 10;

    private final ClientNode client;
    private final Mailer mailer;
    private final Script script;
    private final Recorder recorder;
    private final Set<AuditEntry> audited = new HashSet<>();

    Skipper(ClientNode client, Mailer mailer, Script script, Recorder recorder) {
        this.client = client;
        this.mailer = mailer;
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
        } else if (info.mailbox() == 0) {
            Task letter = Task.of(Verb.SEND, script.any(script.agents));
            mailer.send(script.taster, script.errand(letter));
            mailer.send(script.taster, script.errand(letter, Task.of(Verb.POISON, "")));
            mailer.send(script.taster, script.errand(letter, script.hop()));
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
