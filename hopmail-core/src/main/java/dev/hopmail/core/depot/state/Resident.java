package dev.hopmail.core.depot.state;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.mail.Mailbox;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An agent that lives in this depot. Change one only through {@link DepotState#edit}. */
public final class Resident {

    /** What only the leader knows of a resident. It hangs here to spare each frame a lookup. */
    public interface LeaderData {
        /** Brings it into the cache. The result means nothing. */
        long peekHeader();

        /** The same for the mail that it holds. */
        long peekQueues();
    }

    private static final int ORDERS = 32;

    public final String name;
    public final String type;
    private final Memory memory;
    private final Mailbox mailbox;
    private final Lanes lanes;
    private final Outbox outbox;
    public final Effects effects;
    /** By sender, without the {@code @}. */
    public final Map<String, OutsideLane> outside = new LinkedHashMap<>();

    /** The last numbers of lanes that an operator has closed. Their senders may not know what was saved. */
    private Map<String, Long> closedLanes;

    public long incarnation;
    public String host;
    /** Names this agent's stay in one host process, or is 0. Never used twice, so it also fences older incarnations. */
    public long attachment;

    public long turns;
    /** The last epoch given to an outside lane. */
    long epochs;

    public Health health;
    /** Until a turn has heard of it. */
    public @Nullable Arrival arrival;
    /** A hop that was asked for and has neither happened nor failed, or empty. */
    public String wantedHost;
    /** Empty while the trail shows it. Read it through {@link Binding#chosenHost}. */
    String chosenHost;
    /** From its own request for a hop until it next has a host of its choice. */
    @Nullable
    HopRequest hopRequest;
    /** Whether it has asked to be parked, and not moved, when its host crashes or drains. */
    public boolean staying;
    /** Depots passed since the home was last known to have heard of it. */
    public int chain;

    private byte[] trail;
    /** The tokens of operators' latest orders. */
    public List<Long> orders;

    /** Oldest first. */
    public List<Skips.Kept> skipped;
    /** Retired and drained. It has no host, and stays only until its lanes are swept. */
    public boolean ended;

    // What Totals counts for it. Not replicated.
    long countedFootprint;

    int countedEffects;
    boolean listedAsUnusual;

    /** The footprint of its outside lanes and of what was skipped. Not replicated. */
    long keptBytes;

    /** The last snapshot that has it. Not replicated. */
    int snapshot;
    /** Present exactly while it is resident and this member leads. Not replicated. */
    public @Nullable LeaderData session;

    Resident(AgentImage image, MailStore store) {
        name = image.name();
        // What many agents have in common is shared, so that it stays in the cache and the collector need not copy it.
        type = image.type().intern();
        incarnation = image.incarnation();
        host = image.host().intern();
        turns = image.turns();
        memory = new Memory(image.memory());
        mailbox = new Mailbox(image.mailbox(), store);
        lanes = new Lanes(image.lanes(), store);
        outbox = new Outbox(image.outbox(), store);
        image.outside().forEach((sender, lane) -> outside.put(sender, new OutsideLane(lane)));
        epochs = image.epochs();
        effects = new Effects(image.effects());
        health = image.health().fine() ? Health.FINE : image.health();
        arrival = image.arrival();
        wantedHost = image.wantedHost();
        chosenHost = image.chosenHost();
        staying = image.staying();
        hopRequest = image.hopRequest();
        closedLanes = image.closedLanes().isEmpty() ? Map.of() : new LinkedHashMap<>(image.closedLanes());
        chain = image.chain();
        trail = Trail.pack(image.trail());
        orders = image.orders();
        skipped = image.skipped().isEmpty() ? List.of() : image.skipped();
        keptBytes = Skips.bytes(skipped) + (long) Footprint.NAME * closedLanes.size();
        outside.values().forEach(lane -> keptBytes += lane.recount());
        ended = image.ended();
    }

    public Memory memory() {
        return memory;
    }

    public Mailbox mailbox() {
        return mailbox;
    }

    public Lanes lanes() {
        return lanes;
    }

    public Outbox outbox() {
        return outbox;
    }

    /** For a parcel. It shares the state's arrays, so this resident must never change again. */
    AgentImage frozenImage() {
        return image(lanes.frozenImage());
    }

    /** For a snapshot, which must encode it at once. */
    AgentImage view() {
        return image(lanes.view());
    }

    private AgentImage image(Lanes.Image lanesImage) {
        Map<String, OutsideLane.Image> outsideImages = outside.isEmpty() ? Map.of() : new LinkedHashMap<>();
        outside.forEach((sender, lane) -> outsideImages.put(sender, lane.image()));
        return new AgentImage(
                name,
                type,
                incarnation,
                host,
                turns,
                memory.image(),
                mailbox.image(),
                lanesImage,
                outbox.image(),
                outsideImages,
                epochs,
                effects.image(),
                health,
                arrival,
                wantedHost,
                chain,
                trail(),
                orders,
                ended,
                weight(),
                skipped,
                chosenHost,
                staying,
                hopRequest,
                closedLanes);
    }

    public long weight() {
        return memory.bytes() + mailbox.bytes() + Skips.bytes(skipped) + 32L * (lanes.size() + mailbox.size()) + 512;
    }

    /** The heap that it takes, as {@link Footprint} estimates it. */
    public long footprint() {
        return footprintWithoutMail() + mailbox.footprint() + outbox.footprint() + (long) Footprint.ITEM * lanes.size();
    }

    long footprintWithoutMail() {
        return Footprint.AGENT + memory.footprint() + effects.footprint() + keptBytes;
    }

    void keepSkipped(List<Skips.Kept> kept) {
        keptBytes += Skips.bytes(kept) - Skips.bytes(skipped);
        skipped = kept;
    }

    void closeLane(String sender) {
        keptBytes -= Objects.requireNonNull(outside.remove(sender)).counted();
    }

    /** Closes a lane so that its next opening goes on from its last number, and takes no repeat for a new message. */
    void closeLaneKeepingNumber(String sender) {
        long last = Objects.requireNonNull(outside.get(sender)).last();
        closeLane(sender);
        if (last > 0) {
            closedLanes = closedLanes.isEmpty() ? new LinkedHashMap<>() : closedLanes;
            closedLanes.put(sender, last);
            keptBytes += Footprint.NAME;
        }
    }

    OutsideLane addLane(String sender) {
        long last = closedLanes.getOrDefault(sender, 0L);
        if (last > 0) {
            closedLanes.remove(sender);
            keptBytes -= Footprint.NAME;
        }
        OutsideLane lane = new OutsideLane(new OutsideLane.Image(0, 0, last, List.of()));
        outside.put(sender, lane);
        keptBytes += lane.recount();
        return lane;
    }

    /** Its host counts an effect until a turn has heard how it ended, so that its count is never under the depot's. */
    private int unfinishedEffects() {
        return effects.size()
                + (effects.recorded() == 0
                        ? 0
                        : (int) mailbox.entries().stream()
                                .filter(entry -> entry instanceof Entry.EffectEnded ended
                                        && ended.outcome().status() != Outcome.Status.UNKNOWN)
                                .count());
    }

    public WorkingCopy workingCopy() {
        return new WorkingCopy(
                name,
                type,
                incarnation,
                turns,
                memory.image(),
                arrival,
                effects.recorded(),
                unfinishedEffects(),
                mailbox.closed(),
                health.careful(),
                Binding.chosenHost(this));
    }

    public List<AgentInfo.Hop> trail() {
        return Trail.unpack(trail);
    }

    void noteHop(AgentInfo.Hop hop) {
        List<AgentInfo.Hop> hops = trail();
        hops.add(hop);
        trail = Trail.pack(hops);
    }

    void noteOrder(long token) {
        orders = new ArrayList<>(orders.subList(Math.max(0, orders.size() + 1 - ORDERS), orders.size()));
        orders.add(token);
    }

    /**
     * Whether its mailbox has no room for that sender. While its own mail is backed up, half is kept for the agents that
     * this mail waits for. Otherwise others could fill every queue between two agents, and neither could move again.
     */
    public boolean fullFor(String sender) {
        if (mailbox.full() || !mailbox.halfFull()) {
            return mailbox.full();
        }
        return !waitsFor(sender) && outbox.queues().stream().anyMatch(ReceiverQueue::backlogged);
    }

    /** Whether its own mail to that agent is backed up. */
    public boolean waitsFor(String receiver) {
        ReceiverQueue queue = outbox.queueFor(receiver);
        return queue != null && queue.backlogged();
    }

    /** Whether a turn could consume this now. */
    boolean has(Input input) {
        return switch (input.kind()) {
            case ENTRY -> input.is(mailbox.oldestFrom(input.key()));
            case TIMER -> memory.timer(input.key()) != null;
            case ARRIVAL -> arrival != null;
        };
    }

    /** Removes what {@link #has} found, and gives it if it was in the mailbox. */
    @Nullable
    Entry consume(Input input) {
        switch (input.kind()) {
            case ENTRY -> {
                return mailbox.takeOldestFrom(input.key());
            }
            case TIMER -> memory.cancel(input.key());
            case ARRIVAL -> arrival = null;
        }
        return null;
    }

    /** Lets an outside sender that waits for this entry's reply have it. */
    void handled(@Nullable Entry entry, @Nullable Payload reply) {
        reached(entry, OutsideLane.Stage.HANDLED, reply);
    }

    void reached(@Nullable Entry entry, OutsideLane.Stage stage, @Nullable Payload reply) {
        if (entry instanceof Entry.Letter letter && letter.fromOutside()) {
            OutsideLane lane = outside.get(letter.sender().substring(1));
            if (lane != null) {
                lane.reached(letter.seq(), stage, reply);
                keptBytes += lane.recount();
            }
        }
    }

    void retire() {
        mailbox.close();
        memory.cancelAll();
    }
}
