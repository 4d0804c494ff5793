package dev.hopmail.verify.load;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Errand.Task;
import dev.hopmail.verify.agent.Errand.Verb;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Recorder;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Races calls on one lane: two errands under one number, a third behind them, and a closing or a new opening. A host may
 * be shown an errand before it is saved, and these races decide that it never is.
 */
final class LaneRacer<L> implements Runnable {
    private final Door<L> door;
    private final String identity;
    private final Script script;
    private final Recorder recorder;

    LaneRacer(Door<L> door, String identity, Script script, Recorder recorder) {
        this.door = door;
        this.identity = identity;
        this.script = script;
        this.recorder = recorder;
    }

    /** Each round has a sender of its own and ends at a failed opening, so no opening that was given up can fence it. */
    @Override
    public void run() {
        Round round = new Round(identity + "/" + script.unique(), script.any(script.agents));
        Door.Opened<L> opened = round.open();
        for (int i = 0; i < 3; i++) {
            opened = round.race(opened);
            Crew.sleep(Duration.ofMillis(100));
        }
        door.closeLane(opened.lane());
    }

    private final class Round {
        private final String sender;
        private final String agent;

        Round(String sender, String agent) {
            this.sender = sender;
            this.agent = agent;
        }

        Door.Opened<L> open() {
            return door.open(sender, agent);
        }

        /** Returns the lane's next opening. */
        Door.Opened<L> race(Door.Opened<L> opened) {
            Errand one = script.chance(0.15) ? script.bulky() : script.anyErrand();
            Errand twin = script.chance(0.05) ? script.errand(Task.of(Verb.THROW, "")) : script.anyErrand();
            Errand behind = script.anyErrand();
            recorder.tried(door.via(), Trial.RACED_NUMBER, one.id() + " " + twin.id(), "");
            try (Crew crew = new Crew()) {
                crew.once(post(opened.lane(), opened.next(), one));
                crew.once(post(opened.lane(), opened.next(), twin));
                crew.once(post(opened.lane(), opened.next() + 1, behind));
                Crew.sleep(Duration.ofMillis(script.chance(0.6) ? 0 : script.upTo(30)));
                if (script.chance(0.5)) {
                    door.closeLane(opened.lane());
                }
                return reopen(opened, String.join(" ", one.id(), twin.id(), behind.id()));
            }
        }

        private Door.Opened<L> reopen(Door.Opened<L> old, String errands) {
            Door.Opened<L> opened = open();
            recorder.tried(door.via(), Trial.RACED_OPENING, errands, Long.toString(opened.next() - old.next()));
            return useOnce(opened);
        }

        /** An errand that is left in doubt ends the round, since it could take the next race's number. */
        private Door.Opened<L> useOnce(Door.Opened<L> opened) {
            Errand errand = script.anyErrand();
            Consumer<Receipt> done = recorder.sending(door.via(), sender, agent, errand);
            Receipt receipt = door.post(opened.lane(), opened.next(), errand);
            done.accept(receipt);
            Guards.noteIfNotSaved(recorder, door.via(), errand, receipt);
            recorder.tried(door.via(), Trial.FRESH_LANE, sender, Guards.answer(receipt));
            if (!receipt.acknowledged()) {
                throw new HopmailException(Problem.TIMEOUT, "no receipt for " + errand.id());
            }
            return new Door.Opened<>(opened.lane(), opened.next() + 1);
        }

        /** The errand takes its place in the order of sends now, and leaves when the result is run. */
        private Runnable post(L lane, long number, Errand errand) {
            Consumer<Receipt> done = recorder.sending(door.via(), sender, agent, errand);
            return () -> {
                Receipt receipt = door.post(lane, number, errand);
                done.accept(receipt);
                Guards.noteIfNotSaved(recorder, door.via(), errand, receipt);
                if (receipt.acknowledged()) {
                    long start = recorder.now();
                    new Watcher(recorder).replied(door.via(), agent, start, errand, door.reply(lane, number));
                }
            };
        }
    }
}
