package dev.hopmail.verify.load;

import dev.hopmail.client.Client;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.time.Duration;

/** Has the clerk write to a name that does not exist, and recalls that. Then it races a recall with mail for a living agent. */
record Recaller(Client client, Mailer mailer, Script script, Recorder recorder) implements Runnable {
    @Override
    public void run() {
        recorder.tried(Via.JAVA, Trial.RECALL, script.clerk, "");
        // The name is created when the run ends, so mail that was only called back would be applied then.
        Errand astray = script.errand(Task.of(Verb.SEND, script.newMortal()));
        if (mailer.deliver(script.clerk, astray)) {
            new Watcher(recorder).state(new JavaDoor(client), script.clerk, true);
            JavaDoor.await(client.recall(script.clerk, null, false));
            awaitEmptyOutbox(astray);
        }
        Task letter = Task.of(
                Verb.SEND,
                script.any(script.sinks.isEmpty() || script.chance(0.5) ? script.agents : script.sinks.subList(0, 1)));
        for (int i = 0; i < 5; i++) {
            mailer.send(script.clerk, script.errand(letter, letter, script.chance(0.1) ? script.hop() : letter));
            Crew.sleep(Duration.ofMillis(script.upTo(10)));
            // It is refused whenever the mail has left already.
            client.recall(script.clerk, letter.target(), false)
                    .exceptionally(_ -> null)
                    .join();
        }
    }

    private void awaitEmptyOutbox(Errand astray) {
        for (int i = 0; i < 20; i++) {
            if (new Watcher(recorder).inspect(client, script.clerk).outbox() == 0) {
                recorder.tried(Via.JAVA, Trial.RECALLED_MAIL, astray.id(), "");
                return;
            }
            Crew.sleep(Duration.ofMillis(200));
        }
    }
}
