package dev.hopmail.sim.load;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Client;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.Letter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One life of a client that numbers its own mail to one agent. It pipelines, retries under the same number, repeats
 * old numbers, and sometimes reuses one for other content. Every numberer has the same name, so they fence each other.
 */
final class Numberer {
    static final String NAME = "ops/numbered";

    private static final int WINDOW = 4;

    private final Stage stage;
    private final Ledger ledger;
    private final Client client;
    private final String agent;
    private final AtomicLong highestAcknowledged;
    private final Map<Long, Payload> payloads = new HashMap<>();
    private final Map<Long, Letter> letters = new HashMap<>();
    private final NavigableMap<Long, Boolean> acknowledged = new TreeMap<>();
    private @Nullable Lane lane;
    private boolean opening;

    Numberer(Stage stage, Client client, String agent, AtomicLong highestAcknowledged) {
        this.stage = stage;
        this.client = client;
        this.agent = agent;
        this.highestAcknowledged = highestAcknowledged;
        ledger = stage.ledger;
    }

    void act() {
        Lane open = lane;
        if (open == null) {
            if (!opening && stage.dice.chance(0.2)) {
                open();
            }
            return;
        }
        List<Long> numbers = List.copyOf(acknowledged.keySet());
        List<Long> waiting = numbers.stream()
                .filter(n -> !acknowledged.getOrDefault(n, false))
                .toList();
        if (!waiting.isEmpty() && stage.dice.chance(0.5)) {
            post(open, stage.dice.pick(waiting));
        } else if (!numbers.isEmpty() && stage.dice.chance(0.2)) {
            repeat(open, stage.dice.pick(numbers));
        } else if (waiting.size() < WINDOW) {
            long number = open.last() + numbers.size() + 1;
            Letter letter = ledger.outsideLetter(NAME, NAME + "#" + open.epoch(), agent);
            letters.put(number, letter);
            payloads.put(number, Payload.of(stage.payload(letter.id())));
            acknowledged.put(number, false);
            post(open, number);
        }
    }

    private void open() {
        opening = true;
        long floor = highestAcknowledged.get();
        stage.call(
                agent,
                () -> client.openLane(NAME, agent),
                opened -> {
                    ledger.neverLost().reopened(opened, floor);
                    opening = false;
                    acknowledged.clear();
                    lane = opened;
                },
                _ -> opening = false);
    }

    private void repeat(Lane open, long number) {
        if (!acknowledged.getOrDefault(number, false) || stage.dice.chance(0.5)) {
            post(open, number);
            return;
        }
        Letter impostor = ledger.outsideLetter(NAME, "impostor", agent);
        ledger.neverLost().refused(impostor);
        send(open, number, impostor, Payload.of(stage.payload(impostor.id())));
    }

    private void post(Lane open, long number) {
        send(open, number, Objects.requireNonNull(letters.get(number)), Objects.requireNonNull(payloads.get(number)));
    }

    private void send(Lane open, long number, Letter letter, Payload payload) {
        stage.call(
                agent,
                () -> client.post(open, number, payload, null).exceptionally(Receipt::of),
                receipt -> {
                    stage.world.trace(() -> letter + " " + receipt);
                    Problem problem = receipt.problem();
                    if (receipt.acknowledged()) {
                        ledger.appliedOnce().acknowledged(letter);
                        highestAcknowledged.accumulateAndGet(number, Math::max);
                        if (open.equals(lane)) {
                            acknowledged.put(number, true);
                        }
                    } else if (problem != null) {
                        stage.told(agent, true, problem);
                        failed(open, problem);
                    }
                },
                problem -> failed(open, problem));
    }

    private void failed(Lane open, Problem problem) {
        if (problem == Problem.FENCED && open.equals(lane)) {
            lane = null;
        }
    }
}
