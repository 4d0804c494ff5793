package dev.hopmail.core.depot.state;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.parcel.Arriving;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.parcel.Pieces;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Memory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Cuts a large agent into several items of a snapshot or a parcel, so that neither writing nor restoring it takes a whole copy. */
final class AgentParts {
    private static final int PART_BYTES = 1 << 20;
    // Footprints leave out an effect's last error and a notice's detail.
    private static final long DETAIL_BYTES = Limits.DETAIL_CHARS;

    private final String agent;
    private final Consumer<DepotItem> sink;
    private DepotItem.Part part;
    private DepotItem.Annex annex;
    private long bytes;

    private AgentParts(String agent, Consumer<DepotItem> sink) {
        this.agent = agent;
        this.sink = sink;
        part = emptyPart(agent);
        annex = emptyAnnex(agent);
    }

    /** Gives the agent's last item, and any before it to the sink. Each must be encoded at once. */
    static DepotItem of(Resident agent, Consumer<DepotItem> sink) {
        return of(agent, agent.view(), agent.footprint(), sink);
    }

    /** The same, without that backlog of its own. */
    static DepotItem without(Backlog backlog, Resident agent, Consumer<DepotItem> sink) {
        return of(agent, agent.viewWithoutBacklog(), agent.footprint() - backlog.footprint(), sink);
    }

    private static DepotItem of(Resident agent, AgentImage image, long footprint, Consumer<DepotItem> sink) {
        if (isSmall(image, footprint)) {
            return new DepotItem.Seated(image, agent.attachment);
        }
        sink.accept(new DepotItem.Seated(image.bare(), agent.attachment));
        return new AgentParts(agent.name, sink).cut(image);
    }

    /** The same for a parcel. */
    static DepotItem of(Parcel parcel, Consumer<DepotItem> sink) {
        if (!(parcel.cargo() instanceof AgentImage image) || isSmall(image, image.footprint())) {
            return new DepotItem.Shipping(parcel);
        }
        sink.accept(new DepotItem.Packing(image.bare()));
        sink.accept(new AgentParts(image.name(), sink).cut(image));
        return new DepotItem.Packed(parcel.id());
    }

    /** As {@link Cargo#parts}, for a frozen image. */
    static List<Supplier<Slice>> toTravel(AgentImage image) {
        long footprint = image.footprint();
        if (isSmall(image, footprint)) {
            return List.of(() -> Pieces.encode(Cargo.class, image, footprint));
        }
        List<Supplier<Slice>> parts = new ArrayList<>();
        parts.add(() -> Pieces.encode(Cargo.class, image.bare(), 0));
        Consumer<DepotItem> sink = item -> parts.add(() -> Pieces.encode(DepotItem.class, item, 0));
        sink.accept(new AgentParts(image.name(), sink).cut(image));
        return parts;
    }

    /** Adds the parts that follow a parcel's first, and its backlog. */
    static void restore(Resident agent, Arriving parcel) {
        while (parcel.hasParts()) {
            DepotItem item = parcel.takePart(DepotItem.class);
            if (item instanceof DepotItem.Part part) {
                restore(agent, part);
            } else {
                restore(agent, (DepotItem.Annex) item);
            }
        }
        parcel.moveBacklogTo(agent);
    }

    private static boolean isSmall(AgentImage image, long footprint) {
        int details =
                image.effects().pending().size() + image.mailbox().entries().size();
        return footprint + DETAIL_BYTES * details <= PART_BYTES;
    }

    /** Gives the last item. */
    private DepotItem cut(AgentImage image) {
        if (image.memory() instanceof StoredMemory stored) {
            // Its parts would be a map of every key.
            stored.forEachValue(this::addValue);
            stored.timers().forEach(this::addTimer);
        } else {
            image.memory().parts().values().forEach(this::addValue);
            image.memory().parts().timers().forEach(this::addTimer);
        }
        for (Entry entry : image.mailbox().entries()) {
            makeRoom(entry.footprint() + (entry instanceof Entry.Notice ? DETAIL_BYTES : 0));
            part.mailbox().add(entry);
        }
        image.outbox().queues().forEach((receiver, queue) -> {
            for (Outbox.Outgoing outgoing : queue) {
                makeRoom(outgoing.letter().footprint());
                part.outbox().computeIfAbsent(receiver, _ -> new ArrayList<>()).add(outgoing);
            }
        });
        for (Effects.Pending effect : image.effects().pending()) {
            makeRoom(Effects.footprint(effect) + DETAIL_BYTES);
            annex.effects().add(effect);
        }
        image.outside().forEach((sender, lane) -> {
            for (OutsideLane.Slot slot : lane.window()) {
                makeRoom(Footprint.ITEM + OutsideLane.footprint(slot));
                annex.outside().computeIfAbsent(sender, _ -> new ArrayList<>()).add(slot);
            }
        });
        for (Skips.Kept kept : image.skipped()) {
            makeRoom(kept.failure().bytes() + DETAIL_BYTES);
            annex.skipped().add(kept);
        }
        image.lanes().last().forEach((sender, last) -> {
            makeRoom(Footprint.ITEM + sender.length());
            annex.lanes().put(sender, last);
        });
        image.sources().forEach((source, mark) -> {
            makeRoom(SourceMark.footprint(source) + mark.extraBytes());
            annex.sources().put(source, mark);
        });
        sink.accept(part);
        return annex;
    }

    private void addValue(String key, Slice value) {
        makeRoom(Footprint.ITEM + key.length() + value.length());
        part.memory().values().put(key, value);
    }

    private void addTimer(Action.SetTimer timer) {
        makeRoom(Footprint.ITEM + Footprint.of(timer.payload()));
        part.memory().timers().add(timer);
    }

    private static DepotItem.Part emptyPart(String agent) {
        return new DepotItem.Part(
                agent,
                new Memory.Parts(new LinkedHashMap<>(), new ArrayList<>()),
                new ArrayList<>(),
                new LinkedHashMap<>());
    }

    private static DepotItem.Annex emptyAnnex(String agent) {
        return new DepotItem.Annex(
                agent,
                new ArrayList<>(),
                new LinkedHashMap<>(),
                new ArrayList<>(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>());
    }

    private void makeRoom(long more) {
        if (bytes > 0 && bytes + more > PART_BYTES) {
            sink.accept(part);
            sink.accept(annex);
            part = emptyPart(agent);
            annex = emptyAnnex(agent);
            bytes = 0;
        }
        bytes += more;
    }

    static void restore(Resident agent, DepotItem.Part part) {
        part.memory()
                .values()
                .forEach((key, value) -> agent.memory().put(Name.of(key), value.array(), value.from(), value.length()));
        part.memory().timers().forEach(agent.memory()::apply);
        part.mailbox().forEach(agent.mailbox()::restore);
        agent.outbox().restore(new Outbox.Image(part.outbox(), agent.outbox().issued(), List.of()));
    }

    static void restore(Resident agent, DepotItem.Annex annex) {
        annex.effects().forEach(agent.effects::enqueue);
        annex.outside().forEach((sender, slots) -> {
            OutsideLane lane = Objects.requireNonNull(agent.outside.get(sender));
            lane.restore(slots);
            agent.keptBytes += lane.recount();
        });
        if (!annex.skipped().isEmpty()) {
            agent.keepSkipped(Stream.concat(agent.skipped.stream(), annex.skipped().stream())
                    .toList());
        }
        annex.sources().forEach(agent::markSource);
        annex.lanes().forEach((sender, last) -> agent.lanes().advance(Name.of(sender), last));
    }
}
