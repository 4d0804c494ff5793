package dev.hopmail.core.backup;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.home.Home;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.Roster;
import java.lang.reflect.Proxy;
import java.util.Map;

/** Groups' states outside any cluster. They can apply entries, and write and read snapshots, which ask nothing of a member. */
public final class Offline {
    private Offline() {}

    /** An empty one, whose service is a {@link Roster}, a {@link Home} or a {@link Depot}. */
    public static GroupState state(ClusterMap.Kind kind, int group, SpillDisk disk) {
        return new GroupState(
                switch (kind) {
                    case ROSTER -> new Roster(context(group, disk));
                    case HOME -> new Home(context(group, disk));
                    case DEPOT -> new Depot(context(group, disk));
                });
    }

    /** That of a follower for which time stands still. */
    @SuppressWarnings("unchecked")
    public static <R> GroupContext<R> context(int group, SpillDisk disk) {
        Env env = answering(Env.class, Map.of("nanos", 0L, "micros", 0L, "hashKey", 0L, "spill", disk));
        return answering(
                GroupContext.class,
                Map.of("group", group, "env", env, "tuning", Tuning.DEFAULT, "elected", false, "leading", false));
    }

    private static <T> T answering(Class<T> type, Map<String, Object> answers) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> {
            Object answer = answers.get(method.getName());
            if (answer == null) {
                throw new IllegalStateException("a replay has no " + method.getName());
            }
            return answer;
        }));
    }
}
