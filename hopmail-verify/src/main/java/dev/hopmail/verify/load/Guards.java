package dev.hopmail.verify.load;

import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Sender;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.util.Objects;
import java.util.function.Consumer;

/** Calls that must be turned down, made with the run's own credentials on its own agents. */
record Guards(Script script, Recorder recorder, String admin, String sender, String reader) {
    /** Call it only if no earlier request with that errand was left in doubt. */
    static void noteIfNotSaved(Recorder recorder, Via via, Errand errand, Receipt receipt) {
        if (receipt.status() == Receipt.Status.REFUSED) {
            recorder.tried(via, Trial.NOT_SAVED, errand.id(), answer(receipt));
        }
    }

    static String answer(Receipt receipt) {
        return Objects.toString(receipt.problem(), receipt.status().name());
    }

    <L> void roles(Door<L> asAdmin, Door<L> asSender, Door<L> asReader) {
        String agent = script.any(script.agents);
        attempt(asReader, Trial.READER_SENDS, agent, () -> asReader.open(reader, agent));
        attempt(asSender, Trial.SENDER_ADMINISTERS, agent, () -> asSender.create(script.unique()));
        attempt(asSender, Trial.SENDER_ADMINISTERS, agent, () -> asSender.pause(agent));
        attempt(asSender, Trial.SENDER_ADMINISTERS, agent, () -> asSender.retire(agent));
        attempt(asSender, Trial.FOREIGN_NAME, agent, () -> asSender.open(admin + "/" + script.unique(), agent));
        attempt(asSender, Trial.FOREIGN_NAME, agent, () -> asSender.open(sender + "x", agent));
        attempt(asAdmin, Trial.TAKEN_NAME, agent, () -> asAdmin.create(agent));

        String owner = admin + "/" + script.unique();
        Door.Opened<L> foreign = asAdmin.open(owner, agent);
        Errand errand = script.errand();
        Consumer<Receipt> done = recorder.sending(asSender.via(), owner, agent, errand);
        Receipt receipt = asSender.post(foreign.lane(), foreign.next(), errand);
        done.accept(receipt);
        recorder.tried(asSender.via(), Trial.FOREIGN_LANE, errand.id(), answer(receipt));
    }

    /** An operator closes a lane, and its sender then repeats its message on a new one. */
    <L> void closedLane(Door<L> door, Client operator) {
        String name = sender + "/" + script.unique();
        String agent = script.any(script.agents);
        L lane = door.open(name, agent).lane();
        Errand errand = script.errand();
        Consumer<Receipt> done = recorder.sending(door.via(), name, agent, errand);
        Receipt receipt = door.post(lane, 1, errand);
        done.accept(receipt);
        if (receipt.acknowledged()) {
            JavaDoor.await(operator.closeLanes(agent, name));
            Door.Opened<L> again = door.open(name, agent);
            door.post(again.lane(), 1, errand);
            recorder.tried(
                    door.via(),
                    Trial.CLOSED_LANE,
                    name,
                    again.next() == 2 ? Guard.ACCEPTED : again.next() + " is next");
        }
    }

    /** Two clients take one name, and the older sends again. */
    void rivals(Client older, Client newer) {
        String name = admin + "/" + script.unique();
        String agent = script.any(script.agents);
        Sender first = older.sender(name);
        if (send(first, name, agent).acknowledged()
                && send(newer.sender(name), name, agent).acknowledged()) {
            recorder.tried(Via.SENDER, Trial.OLD_SENDER, name, answer(send(first, name, agent)));
        }
    }

    private Receipt send(Sender from, String name, String agent) {
        Errand errand = script.errand();
        Consumer<Receipt> done = recorder.sending(Via.SENDER, name, agent, errand);
        Receipt receipt = from.send(agent, errand).exceptionally(Receipt::of).join();
        done.accept(receipt);
        return receipt;
    }

    private void attempt(Door<?> door, Trial trial, String subject, Runnable call) {
        try {
            call.run();
            recorder.tried(door.via(), trial, subject, Guard.ACCEPTED);
        } catch (HopmailException e) {
            recorder.tried(door.via(), trial, subject, e.problem().name());
        }
    }
}
