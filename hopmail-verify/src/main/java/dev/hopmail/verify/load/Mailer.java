package dev.hopmail.verify.load;

import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Sends pipelined mail under one name, and creates agents. */
final class Mailer {
    private static final int IN_FLIGHT = 2_000;

    private final Client client;
    private final Script script;
    private final Recorder recorder;
    private final String name;
    private final Sender sender;
    private final Semaphore room = new Semaphore(IN_FLIGHT);

    Mailer(Client client, String identity, Script script, Recorder recorder) {
        this.client = client;
        this.script = script;
        this.recorder = recorder;
        name = identity + "/" + script.unique();
        sender = client.sender(name);
    }

    /** Sends a few errands to one agent. */
    void burst() {
        String agent = script.any(script.agents);
        for (int left = 1 + script.upTo(3); left > 0; left--) {
            send(agent, script.anyErrand());
        }
    }

    /** Does not wait for the receipt. It sends nothing while too many are awaited. */
    synchronized void send(String agent, Errand errand) {
        if (room.tryAcquire()) {
            Consumer<Receipt> done = recorder.sending(Via.SENDER, name, agent, errand);
            var _ = sender.send(agent, errand)
                    .exceptionally(Receipt::of)
                    .thenAccept(done)
                    .thenRun(room::release);
        }
    }

    /** Waits for the receipt, and returns whether the errand was acknowledged. */
    boolean deliver(String agent, Errand errand) {
        Consumer<Receipt> done;
        CompletableFuture<Receipt> sent;
        // Another thread's send must not come between its place in the record and its place in the lane.
        synchronized (this) {
            done = recorder.sending(Via.SENDER, name, agent, errand);
            sent = sender.send(agent, errand).exceptionally(Receipt::of);
        }
        Receipt receipt = sent.join();
        done.accept(receipt);
        return receipt.acknowledged();
    }

    boolean hasAllReceipts() {
        return room.availablePermits() == IN_FLIGHT;
    }

    /** Returns whether the agent is now known to have been created, by this call or another. */
    boolean create(String agent) {
        Errand first = script.errand(script.smallPadding());
        Consumer<Receipt> done = recorder.sending(Via.CREATION, "", agent, first);
        try {
            JavaDoor.await(client.create(agent, Witness.TYPE, script.host(), first));
            done.accept(new Receipt(Receipt.Status.SAVED, 0, null, ""));
            return true;
        } catch (HopmailException e) {
            Problem problem = e.problem();
            done.accept(new Receipt(
                    problem == Problem.TIMEOUT ? Receipt.Status.UNKNOWN : Receipt.Status.REFUSED, 0, problem, ""));
            return problem == Problem.NAME_TAKEN || problem == Problem.RETIRED;
        }
    }
}
