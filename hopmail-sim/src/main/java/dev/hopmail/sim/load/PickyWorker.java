package dev.hopmail.sim.load;

import dev.hopmail.api.Message;
import dev.hopmail.api.Turn;
import dev.hopmail.sim.check.Letter;
import dev.hopmail.sim.check.Step;
import dev.hopmail.sim.check.Violation;

/** A worker that rejects some messages outright, and some after it has failed on them with its state half changed. */
public final class PickyWorker extends Worker {
    private final Stage stage;
    private boolean failed;

    public PickyWorker(Stage stage) {
        super(stage);
        this.stage = stage;
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        super.onMessage(turn, message);
        if (stage.busy() && stage.dice.chance(0.02)) {
            failed = true;
            throw new IllegalStateException("a handler fails on a message on purpose");
        }
    }

    @Override
    void judge(Turn turn, Message message) {
        if (stage.dice.chance(0.05)) {
            reject(turn, message, true);
        }
    }

    @Override
    public void onFailure(Turn turn, Message message, Exception error) {
        if (failed) {
            stage.world.fail(new Violation("RejectsOnRecord", "the fields of a failed handler have outlived it"));
        }
        stage.failed(turn.self(), false);
        act(turn, () -> {
            deeds.add(new Step.Applied(message.sender(), Letter.idOf(message.payload())));
            stage.world.reach("a hook hears of a failure");
            reject(turn, message, stage.dice.chance(0.8));
        });
    }

    /** Unless it does so {@code truly} it only says so, and its turn must not commit. */
    private void reject(Turn turn, Message message, boolean truly) {
        String reason = "reason " + stage.ledger.nextId();
        if (truly) {
            turn.reject(reason);
        }
        deeds.add(new Step.Rejected(message.sender(), Letter.idOf(message.payload()), reason));
    }
}
