package dev.hopmail.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.backup.Offline;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.home.Home;
import dev.hopmail.core.home.HomeRecord;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.node.Tuning;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchesTest {
    private final Map<String, Object> answers = new HashMap<>();

    private <T> T answering(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> answers.get(method.getName())));
    }

    private long stampAt(Batches<HomeRecord> batches, long micros) {
        answers.putAll(Map.of("micros", micros, "nanos", micros * 1_000));
        return batches.addInPlace(true).micros();
    }

    @Test
    @SuppressWarnings("unchecked")
    void aRecordAfterAPauseDoesNotTakeTheTimeOfOneBeforeIt() {
        ClusterMap map = new ClusterMap("grid", 1, List.of(), List.of(), List.of(), List.of(), 0);
        answers.putAll(Map.of("env", answering(Env.class), "levels", new Levels(Release.CURRENT)));
        answers.putAll(Map.of("tuning", Tuning.DEFAULT, "topology", new Topology(map)));
        Home home = new Home(Offline.context(1, SpillDisk.NONE));
        GroupState state = new GroupState(home);
        answers.putAll(Map.of("micros", 0L, "nanos", 0L));
        SteadyClock clock = new SteadyClock(answering(Env.class), false);
        Batches<HomeRecord> batches =
                new Batches<HomeRecord>(answering(GroupContext.class), home, state, new CutNumber(state), clock);

        assertThat(stampAt(batches, 1_000)).isEqualTo(1_000);
        assertThat(stampAt(batches, 2_000)).isEqualTo(1_000);
        assertThat(stampAt(batches, 3_000_000)).isEqualTo(3_000_000);
    }
}
