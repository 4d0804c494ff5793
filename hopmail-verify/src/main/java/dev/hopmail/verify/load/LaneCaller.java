package dev.hopmail.verify.load;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Recorder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A caller that numbers its own mail to one agent, and now and then makes the mistakes that such callers make. */
final class LaneCaller<L> implements Runnable {
    private final Door<L> door;
    private final Script script;
    private final Recorder recorder;
    private final Watcher watcher;
    private final String sender;
    private final String agent;
    private @Nullable L lane;
    private long next = 1;
    /** Takes the last word on the message numbered {@link #next}, if that was given up without one. */
    private @Nullable Consumer<Receipt> inDoubt;

    LaneCaller(Door<L> door, String identity, String agent, Script script, Recorder recorder) {
        this.door = door;
        this.script = script;
        this.recorder = recorder;
        this.agent = agent;
        watcher = new Watcher(recorder);
        sender = identity + "/" + script.unique();
    }

    @Override
    public void run() {
        L open = lane;
        if (open == null) {
            reopen();
        } else if (script.chance(0.04)) {
            reopen();
            misuse(Trial.OLD_LANE, open, next);
        } else {
            send(open);
        }
    }

    private void reopen() {
        lane = null;
        Door.Opened<L> opened = door.open(sender, agent);
        boolean saved = inDoubt != null && opened.next() == next + 1;
        String answer = saved || opened.next() == next ? Guard.ACCEPTED : opened.next() + " instead of " + next;
        recorder.tried(door.via(), Trial.REOPENING, sender, answer);
        if (inDoubt != null) {
            inDoubt.accept(
                    saved
                            ? new Receipt(Receipt.Status.DUPLICATE, next, null, "")
                            : new Receipt(Receipt.Status.REFUSED, next, Problem.FENCED, ""));
            inDoubt = null;
        }
        next = opened.next();
        lane = opened.lane();
    }

    private void send(L open) {
        Errand errand = script.anyErrand();
        Consumer<Receipt> done = recorder.sending(door.via(), sender, agent, errand);
        Receipt receipt = door.post(open, next, errand);
        boolean alwaysRefused = receipt.status() == Receipt.Status.REFUSED;
        while (!receipt.acknowledged() && script.chance(0.7)) {
            receipt = door.post(open, next, errand);
            alwaysRefused &= receipt.status() == Receipt.Status.REFUSED;
        }
        if (alwaysRefused) {
            Guards.noteIfNotSaved(recorder, door.via(), errand, receipt);
        }
        if (!receipt.acknowledged()) {
            inDoubt = done;
            lane = null;
            return;
        }
        done.accept(receipt);
        long number = next++;
        switch (script.upTo(12)) {
            case 0 ->
                recorder.tried(door.via(), Trial.REPEAT, errand.id(), Guards.answer(door.post(open, number, errand)));
            case 1 -> misuse(Trial.REUSED_NUMBER, open, number);
            case 2 -> misuse(Trial.SKIPPED_NUMBER, open, number + 1_000_000);
            case 3 -> watcher.state(door, agent, true);
            case 4, 5, 6 -> awaitReply(open, number, errand);
            default -> {}
        }
    }

    private void awaitReply(L open, long number, Errand errand) {
        long start = recorder.now();
        watcher.replied(door.via(), agent, start, errand, door.reply(open, number));
    }

    private void misuse(Trial trial, L open, long number) {
        Errand errand = script.errand();
        Consumer<Receipt> done = recorder.sending(door.via(), sender, agent, errand);
        Receipt receipt = door.post(open, number, errand);
        done.accept(receipt);
        recorder.tried(door.via(), trial, errand.id(), Guards.answer(receipt));
    }
}
