package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Lets one attempt at a device be under way at a time, across this depot's agents, first come first served. A second would
 * wait in its connector's queue, and be sent at the very moment when the first ends unknown.
 */
final class DeviceLines {
    // Below level 9 nothing else keeps a device for the attempt of an agent that was rescued to another depot.
    private static final long DEPARTED_NANOS = 10_000_000_000L;

    /** Its name is folded, and its host is empty behind a shared connector. */
    record Device(String host, String name) {
        static Device of(Resident agent, Effects.Pending effect) {
            return new Device(
                    Binding.hostOf(agent, effect), HoldScope.fold(effect.act().device()));
        }
    }

    record Command(String agent, long number) {
        /** By the usual hash, the commands of all agents whose names end in a number would share a few buckets. */
        @Override
        public int hashCode() {
            return agent.hashCode() * 0x9E3779B9 + Long.hashCode(number);
        }
    }

    private static final class Line {
        final Device device;
        /** With when each was last seen here. There are several only if their agents came with them. */
        final Map<Command, Long> underWay = new LinkedHashMap<>(2);

        final SequencedMap<Command, Resident> waiting = new LinkedHashMap<>(2);

        Line(Device device) {
            this.device = device;
        }
    }

    private final Env env;
    private final DepotState state;
    private final Consumer<Resident> wakeSoon;
    private final Map<Device, Line> byDevice = new LinkedHashMap<>();
    private final Map<Command, Line> byCommand = new HashMap<>();

    DeviceLines(Env env, DepotState state, Consumer<Resident> wakeSoon) {
        this.env = env;
        this.state = state;
        this.wakeSoon = wakeSoon;
    }

    /** Before a new leader releases anything. */
    void inherit() {
        for (Resident agent : state.totals.directory.unusual()) {
            inherit(agent);
        }
    }

    /** Notes the attempts that were released for it elsewhere, or by an earlier leader. */
    void inherit(Resident agent) {
        for (Effects.Pending effect : agent.effects.heads()) {
            if (effect.released() && !effect.unknown()) {
                occupy(agent, effect);
            }
        }
    }

    /** Whether its turn has come. Otherwise it keeps its place until it {@linkplain #leave leaves}, and is woken at its turn. */
    boolean admits(Resident agent, Effects.Pending effect) {
        if (effect.act().read()) {
            return true;
        }
        Command command = new Command(agent.name, effect.number());
        Line line = join(command, agent, effect);
        line.underWay.remove(command);
        line.waiting.put(command, agent);
        dropStale(line);
        return line.underWay.isEmpty() && line.waiting.firstEntry().getKey().equals(command);
    }

    /** An attempt at it is under way. */
    void occupy(Resident agent, Effects.Pending effect) {
        if (!effect.act().read()) {
            Command command = new Command(agent.name, effect.number());
            Line line = join(command, agent, effect);
            line.waiting.remove(command);
            line.underWay.put(command, env.nanos());
        }
    }

    /** The other agents' commands whose attempts that one waits for. */
    List<Command> ahead(Resident agent, long number) {
        Line line = byCommand.get(new Command(agent.name, number));
        return line == null
                ? List.of()
                : line.underWay.keySet().stream()
                        .filter(other -> !other.agent().equals(agent.name))
                        .toList();
    }

    private Line join(Command command, Resident agent, Effects.Pending effect) {
        return byCommand.computeIfAbsent(command, _ -> byDevice.computeIfAbsent(Device.of(agent, effect), Line::new));
    }

    /** It has no attempt under way, and waits for something else than its turn, if at all. */
    void leave(Resident agent, long number) {
        Command command = new Command(agent.name, number);
        Line line = byCommand.remove(command);
        if (line != null) {
            line.underWay.remove(command);
            line.waiting.remove(command);
            moveOn(line);
        }
    }

    /** Now and then, for the lines that agents have left without a word. */
    void tidy() {
        List.copyOf(byDevice.values()).forEach(this::moveOn);
    }

    private void moveOn(Line line) {
        dropStale(line);
        if (line.underWay.isEmpty() && line.waiting.isEmpty()) {
            byDevice.remove(line.device);
        } else if (line.underWay.isEmpty()) {
            wakeSoon.accept(line.waiting.firstEntry().getValue());
        }
    }

    private void dropStale(Line line) {
        line.underWay
                .entrySet()
                .removeIf(each -> !isUnderWay(each.getKey(), each.getValue()) && byCommand.remove(each.getKey(), line));
        while (!line.waiting.isEmpty() && !waits(line.waiting.firstEntry())) {
            byCommand.remove(line.waiting.pollFirstEntry().getKey());
        }
    }

    private boolean isUnderWay(Command command, long seenNanos) {
        Resident agent = state.agent(command.agent());
        if (agent == null) {
            return env.nanos() - seenNanos < DEPARTED_NANOS;
        }
        Effects.Pending effect = agent.effects.get(command.number());
        Progress progress = Progress.find(agent);
        return effect != null
                && !effect.unknown()
                && (effect.released() || (progress != null && progress.busy(command.number())));
    }

    private static boolean waits(Map.Entry<Command, Resident> place) {
        Resident agent = place.getValue();
        return agent.session != null
                && !AgentSession.of(agent).leaving
                && agent.effects.get(place.getKey().number()) != null;
    }
}
