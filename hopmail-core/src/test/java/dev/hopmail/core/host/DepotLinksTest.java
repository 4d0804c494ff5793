package dev.hopmail.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.uplink.DepotFrame;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class DepotLinksTest {
    private final List<Runnable> requests = new ArrayList<>();
    private final DepotLinks links = new DepotLinks(
            new AtOnce(), List.of(), Seen.in(new HashMap<>()), new SlowCode(), () -> 0, _ -> {}, () -> {});

    @Test
    void wordOfAnEarlierRequestDoesNotPassForTheBundleThatIsStillAwaited() {
        activate(1, 2);
        activate(2, 1);
        activate(3, 2);

        // The rollback found its bundle at hand, which released the first request too.
        requests.get(0).run();
        requests.get(1).run();
        assertThat(links.codePending()).isTrue();

        requests.get(2).run();
        assertThat(links.codePending()).isFalse();
    }

    @Test
    void everySeedIsTriedBeforeAnyIsTriedAgain() {
        List<String> seeds = List.of("a", "b", "c", "d", "e", "f");
        List<String> dialled = new ArrayList<>();
        RandomGenerator random = new Random(1);
        Env env = new AtOnce() {
            @Override
            public RandomGenerator random() {
                return random;
            }

            @Override
            public Link connect(String server, String address, int group) {
                dialled.add(address);
                return (Link) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {Link.class},
                        (_, method, _) -> method.getReturnType() == boolean.class ? false : null);
            }
        };
        DepotLinks lost =
                new DepotLinks(env, seeds, Seen.in(new HashMap<>()), new SlowCode(), () -> 0, _ -> {}, () -> {});

        lost.start(1);
        while (dialled.size() < seeds.size()) {
            lost.beat(0, false, false);
        }

        assertThat(dialled).containsExactlyInAnyOrderElementsOf(seeds);
    }

    private void activate(long version, long bundle) {
        links.heard(
                null,
                new DepotFrame.Redistricted(
                        new District(version, 1, List.of(), bundle, List.of(), false, null, null, 0)));
    }

    private final class SlowCode implements Code {
        @Override
        public void require(long bundle, Runnable ready) {
            requests.add(ready);
        }

        @Override
        public long bundle() {
            return 1;
        }

        @Override
        public Agent instantiate(String type) {
            throw new UnsupportedOperationException();
        }
    }

    private static class AtOnce implements Env {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public long nanos() {
            return 0;
        }

        @Override
        public long micros() {
            return 0;
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Link connect(String server, String address, int group) {
            throw new UnsupportedOperationException();
        }
    }
}
