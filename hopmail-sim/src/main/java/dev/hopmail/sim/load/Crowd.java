package dev.hopmail.sim.load;

import dev.hopmail.client.Client;
import dev.hopmail.sim.check.Violation;

/** Very many agents, created a window at a time. */
public final class Crowd {
    private static final int WINDOW = 2_000;

    private final Stage stage;
    private final Client client;
    private final int size;
    private int asked;
    private int created;

    public Crowd(Stage stage, Client client, int size) {
        this.stage = stage;
        this.client = client;
        this.size = size;
    }

    public void start() {
        while (asked < Math.min(size, WINDOW)) {
            create(asked++);
        }
    }

    public boolean complete() {
        return created == size;
    }

    private void create(int number) {
        String name = "worker-" + number;
        String host = stage.hosts.get(number % stage.hosts.size());
        stage.ledger.expect(name);
        stage.call(
                name,
                () -> client.create(name, Worker.TYPE, host, null),
                _ -> {
                    created++;
                    if (asked < size) {
                        create(asked++);
                    }
                },
                problem -> stage.world.fail(new Violation("Progress", name + " could not be created: " + problem)));
    }
}
