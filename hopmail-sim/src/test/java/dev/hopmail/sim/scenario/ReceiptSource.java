package dev.hopmail.sim.scenario;

import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.client.SourceRecord;
import java.util.concurrent.CompletableFuture;

/** Gives a failed record's receipt as its result, for scenarios that compare the outcomes of many records. */
record ReceiptSource(Source source) implements Source {
    @Override
    public CompletableFuture<Receipt> send(SourceRecord record) {
        return source.send(record).exceptionally(Receipt::of);
    }

    @Override
    public Source neverRestarts() {
        return new ReceiptSource(source.neverRestarts());
    }

    @Override
    public Source boot(String id) {
        return new ReceiptSource(source.boot(id));
    }

    @Override
    public Source epoch(long number) {
        return new ReceiptSource(source.epoch(number));
    }

    @Override
    public Source counting(long first) {
        return new ReceiptSource(source.counting(first));
    }

    @Override
    public Source creating(String type) {
        return new ReceiptSource(source.creating(type));
    }

    @Override
    public Source retrying(Patience patience) {
        return new ReceiptSource(source.retrying(patience));
    }

    @Override
    public void giveUp(String agent) {
        source.giveUp(agent);
    }
}
