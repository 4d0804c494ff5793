package dev.hopmail.verify.load;

import dev.hopmail.client.Receipt;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sends batches over HTTP on a new lane. Each repeats the one before and adds to it, acknowledged or not. */
record BatchCaller(HttpDoor door, String identity, Script script, Recorder recorder) implements Runnable {
    private static final int BATCHES = 3;

    @Override
    public void run() {
        String sender = identity + "/" + script.unique();
        String agent = script.any(script.agents);
        String lane = door.open(sender, agent).lane();
        List<Errand> errands = new ArrayList<>();
        List<Consumer<Receipt>> done = new ArrayList<>();
        for (int batch = 0; batch < BATCHES; batch++) {
            for (int more = 1 + script.upTo(4); more > 0; more--) {
                errands.add(script.anyErrand());
                done.add(recorder.sending(Via.HTTP, sender, agent, errands.getLast()));
            }
            for (Receipt receipt : door.postAll(lane, 1, errands)) {
                if (receipt.acknowledged()) {
                    // Only the first acknowledgment counts, since reads are judged by its time.
                    done.set((int) receipt.number() - 1, _ -> {}).accept(receipt);
                }
            }
        }
        door.closeLane(lane);
    }
}
