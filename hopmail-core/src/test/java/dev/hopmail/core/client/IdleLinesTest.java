package dev.hopmail.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdleLinesTest {
    private final List<Integer> open = new ArrayList<>();
    private final Env env = fake(Env.class, (_, method, arguments) -> switch (method.getName()) {
        case "random" -> new Random(1);
        case "mostLinks" -> (Object) 40;
        case "connect" -> link((Integer) arguments[2]);
        default -> (Object) 0L;
    });

    @Test
    void pastItsShareOfSocketsAClientClosesTheLongestIdle() {
        Lines lines = new Lines(env, List.of("seed"));
        var server = new ClusterMap.Server("server-1", "address", "region", "machine", "");
        List<Lines.Line> all = IntStream.range(0, 50)
                .mapToObj(group -> lines.member(server, group))
                .toList();
        all.forEach(line -> lines.heard(line.link, line.group, false));
        lines.send(all.get(1), new CallFrame.Call(1, new BackupRequest.DescribeLog(), null), 0);
        lines.heard(all.get(2).link, 100, false);

        lines.closeSurplus(() -> Stream.of(all.getFirst()));

        assertThat(open).as("a call's, a backup's and the latest").hasSize(40).startsWith(0, 1, 2, 13);
        assertThat(lines.member(server, 5)).isNotSameAs(all.get(5));
    }

    @Test
    void aClientWithoutAMapDialsALeaderAgainWhoseLineHasClosed() {
        Lines lines = new Lines(env, List.of("seed"));
        var follower = new ClusterMap.Server("server-1", "first", "region", "machine", "");
        var leader = new ClusterMap.Server("server-2", "second", "region", "machine", "");
        lines.redirect(lines.member(follower, ClusterMap.ROSTER), leader.name());
        Lines.Line line = lines.member(leader, ClusterMap.ROSTER);

        assertThat(lines.unanswered(line, 0, 1)).isFalse();
        assertThat(lines.closed(line.link)).isSameAs(line);
        assertThat(lines.member(leader, ClusterMap.ROSTER)).isNotSameAs(line);
    }

    private Link link(Integer group) {
        open.add(group);
        return fake(Link.class, (_, method, arguments) -> switch (method.getName()) {
            case "close" -> open.removeIf(group::equals);
            case "hashCode" -> group;
            case "equals" -> group == arguments[0].hashCode();
            default -> (Object) 0L;
        });
    }

    private static <T> T fake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
