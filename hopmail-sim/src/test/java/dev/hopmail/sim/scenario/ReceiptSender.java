package dev.hopmail.sim.scenario;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Gives a failed send's receipt as its result, for scenarios that compare the outcomes of many sends. */
record ReceiptSender(Sender sender) implements Sender {
    @Override
    public CompletableFuture<Receipt> send(String agent, Object message) {
        CompletableFuture<Receipt> sent = sender.send(agent, message);
        CompletableFuture<Receipt> receipt = sent.exceptionally(Receipt::of);
        // A scenario that gives up on its future must give up on the client's own.
        var _ = receipt.whenComplete((_, _) -> sent.cancel(false));
        return receipt;
    }

    @Override
    public CompletableFuture<Optional<Payload>> ask(String agent, Object message) {
        return sender.ask(agent, message);
    }

    @Override
    public CompletableFuture<Void> close() {
        return sender.close();
    }
}
