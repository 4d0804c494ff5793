package dev.hopmail.core.depot.state;

import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Mailbox;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Memory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Cuts a large agent into several items of a snapshot, so that neither writing nor restoring it takes a whole copy. */
final class AgentParts {
    private static final int PART_BYTES = 1 << 20;

    private final String agent;
    private final Consumer<DepotItem> sink;
    private DepotItem.Part open;
    private long bytes;

    private AgentParts(String agent, Consumer<DepotItem> sink) {
        this.agent = agent;
        this.sink = sink;
        this.open = empty(agent);
    }

    /** Gives the agent's last item, and any before it to the sink. Each must be encoded at once. */
    static DepotItem of(Resident agent, Consumer<DepotItem> sink) {
        if (agent.footprint() <= PART_BYTES) {
            return new DepotItem.Seated(agent.view(), agent.attachment);
        }
        Mailbox.Image mailbox = agent.mailbox().image(false);
        Outbox.Image outbox = agent.outbox().image(false);
        AgentImage bare = agent.view(
                Memory.Image.EMPTY,
                new Mailbox.Image(List.of(), mailbox.numbered(), mailbox.closed()),
                new Outbox.Image(Map.of(), outbox.issued(), outbox.recalls()));
        sink.accept(new DepotItem.Seated(bare, agent.attachment));
        AgentParts parts = new AgentParts(agent.name, sink);
        agent.memory()
                .forEachValue((key, value) -> parts.roomFor(Footprint.ITEM + value.length())
                        .memory()
                        .values()
                        .put(key, value));
        agent.memory()
                .timers()
                .forEach(timer -> parts.roomFor(Footprint.ITEM + Footprint.of(timer.payload()))
                        .memory()
                        .timers()
                        .add(timer));
        for (Entry entry : mailbox.entries()) {
            parts.roomFor(entry.footprint()).mailbox().add(entry);
        }
        outbox.queues().forEach((receiver, queue) -> {
            for (Outbox.Outgoing outgoing : queue) {
                parts.roomFor(outgoing.letter().footprint())
                        .outbox()
                        .computeIfAbsent(receiver, _ -> new ArrayList<>())
                        .add(outgoing);
            }
        });
        return parts.open;
    }

    private static DepotItem.Part empty(String agent) {
        return new DepotItem.Part(
                agent,
                new Memory.Parts(new LinkedHashMap<>(), new ArrayList<>()),
                new ArrayList<>(),
                new LinkedHashMap<>());
    }

    private DepotItem.Part roomFor(long more) {
        if (bytes > 0 && bytes + more > PART_BYTES) {
            sink.accept(open);
            open = empty(agent);
            bytes = 0;
        }
        bytes += more;
        return open;
    }

    static void restore(Resident agent, DepotItem.Part part) {
        part.memory()
                .values()
                .forEach((key, value) -> agent.memory().put(Name.of(key), value.array(), value.from(), value.length()));
        part.memory().timers().forEach(agent.memory()::apply);
        part.mailbox().forEach(agent.mailbox()::add);
        agent.outbox().restore(new Outbox.Image(part.outbox(), agent.outbox().issued(), List.of()));
    }
}
