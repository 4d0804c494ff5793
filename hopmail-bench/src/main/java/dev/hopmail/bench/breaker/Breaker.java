package dev.hopmail.bench.breaker;

import dev.hopmail.api.Connector;
import dev.hopmail.runtime.Clocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The device. It never fails, and records each operation that it performs. */
public final class Breaker {
    /** One operation, at that wall-clock time. */
    public record Operation(Connector.Command command, long micros) {}

    private final Set<String> ids = new HashSet<>();
    private final Map<String, Long> incarnations = new HashMap<>();
    private final List<Operation> operations = new ArrayList<>();
    private long repeats;
    private long fenced;

    public synchronized Connector.Result perform(Connector.Command command) {
        long newest = incarnations.merge(command.agent(), command.incarnation(), Math::max);
        if (ids.contains(command.id())) {
            repeats++;
            return new Connector.Result(true, "already operated");
        }
        if (command.incarnation() < newest) {
            fenced++;
            return new Connector.Result(false, "fenced by incarnation " + newest);
        }
        ids.add(command.id());
        operations.add(new Operation(command, Clocks.trueMicros()));
        return new Connector.Result(true, "operated");
    }

    /** All operations so far, in order. */
    public synchronized List<Operation> operations() {
        return List.copyOf(operations);
    }

    /** Commands that came again after their operation. */
    public synchronized long repeats() {
        return repeats;
    }

    /** Commands refused for their incarnation. */
    public synchronized long fenced() {
        return fenced;
    }
}
