package dev.hopmail.core.depot.state;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.mail.Mailbox;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.uplink.WorkingCopy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An agent that lives in this depot. Change one only through {@link DepotState#edit}. */
public final class Resident extends AgentHeader {

    /** What only the leader knows of a resident. It hangs here to spare each frame a lookup. */
    public interface LeaderData {
        /** Brings it into the cache. The result means nothing. */
        long peekHeader();

        /** The same for the mail that it holds. */
        long peekQueues();

        /** The same for that mail's sender, once the mail is in the cache. */
        long peekSender();
    }

    static final int ORDERS = AgentRequest.Command.REMEMBERED;

    private static final int ORDER_BYTES = 32;

    public final String type;
    public final Effects effects;
    /** By sender, without the {@code @}. Agents that have never had one share an empty map. */
    public Map<String, OutsideLane> outside = Collections.emptyMap();

    /** By source. Only an admin's order removes one. */
    public Map<String, SourceMark> sources = Collections.emptyMap();

    /** The last numbers of closed lanes, oldest first. Their senders may not know what was saved. */
    private Map<String, Long> closedLanes;

    /** By client, those who have sent under a grant since its mailbox was last empty. Their lanes may have closed. */
    Map<String, GrantedSender> grantedSenders = Map.of();

    /** Rises with each change of host or of depot, and so orders its locations. */
    public long incarnation;
    /**
     * The incarnation in which it came to its host. That is the one that it and its devices see, so neither notices when
     * the host changes district.
     */
    public long arrivedAs;

    public String host;
    /** The last epoch given to an outside lane. */
    long epochs;

    /** Until a turn has heard of it. */
    public @Nullable Arrival arrival;
    /** A hop that was asked for and has neither happened nor failed, or empty. */
    public String wantedHost;

    /** Null if there are none. */
    @Nullable
    HopCauses hopCauses;
    /** How many effects it had recorded when it began to wait for that hop. */
    long effectsBeforeHop;
    /** Empty while the trail shows it. Read it through {@link Binding#chosenHost}. */
    public String chosenHost;
    /** Whether it has asked to be parked, and not moved, when its host crashes or drains. */
    public boolean staying;
    /** While a drain has it parked, the version of a map that shows that drain. Otherwise 0. */
    public long parkedAtVersion;
    /** Depots passed since the home was last known to have heard of it. */
    public int chain;

    /** The mailbox's last number at each of its latest moves, oldest first, if it has sources. */
    List<Long> numberedAtMoves;

    private Trail trail;
    /** With its trail, and its name as text and as UTF-8. */
    private int bareFootprint;
    /** The tokens of operators' latest orders. */
    public List<Long> orders;
    /** Of the moves and retries among them. */
    List<OrderEnd> orderEnds;
    /** The id of the last canary that has been charged with pausing it, or 0. */
    long pausedUnder;
    /** How many it has obeyed, refused or found done already. */
    public long ordersJudged;
    /** The timer that its last retry was to run was first cancelled or set again by other mail. */
    public boolean retryOvertaken;

    /** Only the replay of old logs reads it. */
    public @Nullable Ring ring;

    /** Oldest first. */
    public List<Skips.Kept> skipped;
    /** Retired and drained. It has no host, and stays only until its lanes are swept. */
    public boolean ended;

    // What Totals counts for it. Not replicated.
    long countedFootprint;

    int countedEffects;
    long countedEffectsFootprint;
    long countedFailuresFootprint;
    long countedNamesFootprint;
    long traits;

    // Its place in the Directory, and its number among those admitted to that. Not replicated.
    Directory.@Nullable Range range;
    int slotInRange;
    long admitted;

    /** The footprint of its outside lanes and of what was skipped. Not replicated. */
    long keptBytes;

    /** The names of its open and closed lanes, its granted senders, and the texts of its skips. */
    private int textBytes;

    Resident(AgentImage image, MailStore store) {
        super(image.name(), store);
        // What many agents have in common is shared, so that it stays in the cache and the collector need not copy it.
        type = image.type().intern();
        incarnation = image.incarnation();
        host = image.host().intern();
        turns = image.turns();
        memory().restore(image.memory().parts());
        mailbox().restore(image.mailbox());
        lanes().restore(image.lanes());
        outbox().restore(image.outbox());
        image.outside().forEach((sender, lane) -> putLane(sender, new OutsideLane(lane, store)));
        epochs = image.epochs();
        effects = new Effects(image.effects());
        health = image.health().fine() ? Health.FINE : image.health();
        arrival = image.arrival();
        wantedHost = image.wantedHost();
        chosenHost = image.chosenHost();
        staying = image.staying();
        parkedAtVersion = image.parkedAtVersion();
        hopRequest = image.hopRequest();
        putOff = image.putOff();
        hopCauses = image.hopCauses();
        ring = image.ring();
        effectsBeforeHop = image.effectsBeforeHop();
        closedLanes = image.closedLanes().isEmpty() ? Map.of() : new LinkedHashMap<>(image.closedLanes());
        chain = image.chain();
        trail = image.trail();
        arrivedAs = trail.lastIncarnation();
        bareFootprint = Footprint.AGENT + 3 * name(new Name()).length() + trail.bytes();
        orders = image.orders();
        orderEnds = List.copyOf(image.orderEnds());
        pausedUnder = image.pausedUnder();
        numberedAtMoves = List.copyOf(image.numberedAtMoves());
        awaitedFirst = image.awaitedFirst();
        ordersJudged = image.ordersJudged();
        retryOvertaken = image.retryOvertaken();
        skipped = image.skipped().isEmpty() ? List.of() : image.skipped();
        keptBytes = Skips.bytes(skipped) + (long) Footprint.NAME * closedLanes.size();
        outside.values().forEach(lane -> keptBytes += lane.recount());
        closedLanes.keySet().forEach(sender -> countName(sender, 1));
        textBytes += textBytesOf(skipped);
        image.sources().forEach(this::markSource);
        image.grantedSenders().forEach(this::noteGrantedSender);
        ended = image.ended();
    }

    /** For a parcel. It shares the large values, so this resident must never change again. */
    AgentImage frozenImage() {
        return image(true, memory().frozenImage(), mailbox().image(true), outbox().image(true), OutsideLane::image);
    }

    /** The same, without what a {@link Backlog} has. */
    AgentImage frozenWithoutBacklog() {
        return withoutBacklog(true, memory().frozenImage());
    }

    /** As {@link #view}, without what a {@link Backlog} has. */
    AgentImage viewWithoutBacklog() {
        return withoutBacklog(false, memory());
    }

    private AgentImage withoutBacklog(boolean frozen, Memory.Image memory) {
        return image(
                frozen,
                memory,
                mailbox().imageWithoutEntries(),
                outbox().imageWithoutLetters(),
                OutsideLane::imageWithoutSlots);
    }

    /** For a snapshot, which must encode it at once. */
    AgentImage view() {
        return view(memory(), mailbox().image(false), outbox().image(false));
    }

    AgentImage view(Memory.Image memory, Mailbox.Image mailbox, Outbox.Image outbox) {
        return image(false, memory, mailbox, outbox, OutsideLane::image);
    }

    private AgentImage image(
            boolean frozen,
            Memory.Image memory,
            Mailbox.Image mailbox,
            Outbox.Image outbox,
            Function<OutsideLane, OutsideLane.Image> ofLane) {
        Map<String, OutsideLane.Image> outsideImages = outside.isEmpty() ? Map.of() : new LinkedHashMap<>();
        outside.forEach((sender, lane) -> outsideImages.put(sender, ofLane.apply(lane)));
        return new AgentImage(
                name,
                type,
                incarnation,
                host,
                turns,
                memory,
                mailbox,
                lanes().image(frozen),
                outbox,
                outsideImages,
                sources,
                epochs,
                effects.image(),
                health,
                arrival,
                wantedHost,
                chain,
                trail,
                orders,
                ended,
                weight(!mailbox.entries().isEmpty()),
                skipped,
                chosenHost,
                staying,
                hopRequest,
                closedLanes,
                putOff,
                effectsBeforeHop,
                parkedAtVersion,
                ordersJudged,
                retryOvertaken,
                ring,
                /* firstWaits= */ false,
                hopCauses,
                orderEnds,
                pausedUnder,
                numberedAtMoves,
                awaitedFirst,
                grantedSenders);
    }

    /** Roughly its encoded size, without its outbox. It is among a parcel's bytes, so its formula is part of the format. */
    private long weight(boolean withMailbox) {
        return memory().bytes()
                + (withMailbox ? mailbox().bytes() + 32L * mailbox().size() : 0)
                + Skips.bytes(skipped)
                + 32L * lanes().size()
                + 512;
    }

    /** The heap that it needs on its way to another depot, since a long backlog streams from disk to disk. */
    public long parcelFootprint() {
        long all = footprint();
        return all <= Parcel.BACKLOG_IN_HEAP_BYTES
                ? all
                : all - Math.max(0, backlogFootprint() - Parcel.BACKLOG_IN_HEAP_BYTES);
    }

    /** The part of its footprint that can spill. A queue itself cannot. */
    private long backlogFootprint() {
        return mailbox().footprint()
                + outbox().footprint()
                - (long) Footprint.QUEUE * outbox().existingQueues().size()
                + outside.values().stream().mapToLong(lane -> lane.footprint()).sum();
    }

    /** The heap that it takes, as {@link Footprint} estimates it. */
    public long footprint() {
        return footprintOutsideArena() + stateAndMailFootprint() + (long) Footprint.ITEM * lanes().size();
    }

    /** Most of that, from the fields that lie in this object itself. */
    public long stateAndMailFootprint() {
        return memory().footprint() + mailbox().footprint() + outbox().footprint();
    }

    long footprintOutsideArena() {
        return bareFootprint + effects.footprint() + failuresFootprint() + keptBytes;
    }

    long failuresFootprint() {
        return Footprint.ofFailure(health.paused()) + effects.errorsFootprint();
    }

    /** Apart from {@link #footprint()}, by which parcels are cut. */
    long namesFootprint() {
        return textBytes
                + effects.namesFootprint()
                + (long) ORDER_BYTES * orders.size()
                + (long) Footprint.NAME * orderEnds.size();
    }

    private void countName(String sender, int change) {
        textBytes += change * (int) Footprint.ofFailure(sender);
    }

    private static int textBytesOf(List<Skips.Kept> skips) {
        return skips.isEmpty()
                ? 0
                : (int) skips.stream()
                        .mapToLong(skip -> 2L * Footprint.ENTRY
                                + Footprint.ofFailure(skip.what())
                                + Footprint.ofFailure(skip.error()))
                        .sum();
    }

    void keepSkipped(List<Skips.Kept> kept) {
        textBytes += textBytesOf(kept) - textBytesOf(skipped);
        keptBytes += Skips.bytes(kept) - Skips.bytes(skipped);
        skipped = kept;
    }

    void markSource(String source, SourceMark mark) {
        sources = sources.isEmpty() ? new LinkedHashMap<>(2) : sources;
        SourceMark before = sources.put(source, mark);
        keptBytes += mark.extraBytes() + (before == null ? SourceMark.footprint(source) : -before.extraBytes());
    }

    void forgetSource(String source) {
        SourceMark mark = Objects.requireNonNull(sources.remove(source));
        keptBytes -= SourceMark.footprint(source) + mark.extraBytes();
    }

    void noteGrantedSender(String client, @Nullable GrantedSender sender) {
        if (sender != null) {
            grantedSenders = grantedSenders.isEmpty() ? new LinkedHashMap<>(2) : grantedSenders;
            textBytes += GrantedSender.footprint(sender) - GrantedSender.footprint(grantedSenders.put(client, sender));
        } else if (!grantedSenders.isEmpty()) {
            textBytes -= GrantedSender.footprint(grantedSenders.remove(client));
        }
    }

    void forgetGrantedSenders() {
        if (!grantedSenders.isEmpty()) {
            grantedSenders.values().forEach(sender -> textBytes -= GrantedSender.footprint(sender));
            grantedSenders = Map.of();
        }
    }

    void closeLane(String sender) {
        OutsideLane lane = Objects.requireNonNull(outside.remove(sender));
        keptBytes -= lane.counted();
        countName(sender, -1);
        lane.discard();
    }

    @Override
    protected Map<String, OutsideLane> outsideLanes() {
        return outside;
    }

    /** Only an order sends a skipped letter again. A source's records would pass for the letters of a lane of the same name. */
    @Override
    protected long mostOutOfOrder(String sender) {
        return sources.containsKey(sender) ? Integer.MAX_VALUE : ordersJudged;
    }

    @Override
    protected void changeLane(String sender, Consumer<OutsideLane> change) {
        super.changeLane(sender, change.andThen(lane -> keptBytes += lane.recount()));
    }

    /** Closes a lane so that its next opening goes on from its last number, and takes no repeat for a new message. */
    void closeLaneKeepingNumber(String sender) {
        long last = Objects.requireNonNull(outside.get(sender)).last();
        closeLane(sender);
        if (last > 0) {
            closedLanes = closedLanes.isEmpty() ? new LinkedHashMap<>() : closedLanes;
            closedLanes.put(sender, last);
            countName(sender, 1);
            keptBytes += Footprint.NAME;
        }
    }

    /** Oldest first. */
    List<String> closedLanesOf(Identity client) {
        return closedLanes.keySet().stream().filter(client::owns).toList();
    }

    /** Whether that would be a new name of a client that has closed too many. One-time names must not fill the agent. */
    boolean lacksRoomForLane(Identity client, String sender) {
        return closedLanes.size() >= Limits.OUTSIDE_LANES
                && !closedLanes.containsKey(sender)
                && closedLanesOf(client).size() >= Limits.OUTSIDE_LANES;
    }

    void forgetClosedLane(String sender) {
        countName(sender, -1);
        closedLanes.remove(sender);
        keptBytes -= Footprint.NAME;
    }

    private void putLane(String sender, OutsideLane lane) {
        outside = outside.isEmpty() ? new LinkedHashMap<>(2) : outside;
        outside.put(sender, lane);
        countName(sender, 1);
    }

    OutsideLane addLane(String sender) {
        long last = closedLanes.getOrDefault(sender, 0L);
        if (last > 0) {
            closedLanes.remove(sender);
            countName(sender, -1);
            keptBytes -= Footprint.NAME;
        }
        OutsideLane lane = new OutsideLane(new OutsideLane.Image(0, 0, last, List.of(), null), store());
        putLane(sender, lane);
        keptBytes += lane.recount();
        return lane;
    }

    /** Its host counts an effect until a turn has heard how it ended, so that its count is never under the depot's. */
    private int unfinishedEffects() {
        return effects.size()
                + (effects.recorded() == 0
                        ? 0
                        : (int) mailbox()
                                .word()
                                .filter(entry -> entry.toEntry().finishesEffect())
                                .count());
    }

    /** It must be encoded at once. */
    public WorkingCopy workingCopy() {
        return new WorkingCopy(
                name,
                type,
                arrivedAs,
                turns,
                memory(),
                arrival,
                effects.recorded(),
                unfinishedEffects(),
                mailbox().closed(),
                health.caution(),
                Binding.goal(this),
                hopRequest != null,
                PutOffRules.owesTimer(this),
                HopCauses.ofArrival(this));
    }

    /** True only if it has no arrival, mail, effect or hop before it, as is so of nearly all agents of a large depot. */
    public boolean atRest() {
        return arrival == null && putOff == null && mailbox().waiting() == 0 && !Traits.has(traits, Traits.UNUSUAL);
    }

    /** Whether it stands still until its hop or move ends. */
    public boolean awaitsHop() {
        return putOff != null && !putOff.owed();
    }

    public List<AgentInfo.Hop> trail() {
        return trail;
    }

    /** Why it came to its host. */
    public Arrival.Cause lastCause() {
        return trail.lastCause();
    }

    void noteHop(AgentInfo.Hop hop) {
        bareFootprint -= trail.bytes();
        trail = trail.with(hop);
        arrivedAs = hop.incarnation();
        bareFootprint += trail.bytes();
    }

    public long ordersJudged() {
        return ordersJudged;
    }

    void noteOrder(long token) {
        orders = new ArrayList<>(orders.subList(Math.max(0, orders.size() + 1 - ORDERS), orders.size()));
        orders.add(token);
    }

    /** Whether a turn could consume this now. */
    boolean has(Input.Kind kind, Name key, long seq) {
        return switch (kind) {
            case ENTRY -> mailbox().hasNextFrom(key, seq);
            case TIMER -> memory().hasTimer(key);
            case ARRIVAL -> arrival != null;
        };
    }

    boolean has(Input input) {
        return has(input.kind(), Name.of(input.key()), input.seq());
    }

    /** Removes what {@link #has} found. If that was in the mailbox it is given, and must be released. */
    @Nullable
    StoredEntry consume(Input.Kind kind, Name key) {
        switch (kind) {
            case ENTRY -> {
                return mailbox().takeOldestFrom(key);
            }
            case TIMER -> memory().cancel(key);
            case ARRIVAL -> {
                arrival = null;
                HopCauses.heard(this);
            }
        }
        return null;
    }

    /** The same, with a copy of the entry. */
    @Nullable
    Entry consume(Input input) {
        StoredEntry stored = consume(input.kind(), Name.of(input.key()));
        if (stored == null) {
            return null;
        }
        Entry entry = stored.toEntry();
        mailbox().release(stored);
        return entry;
    }

    /** Lets an outside sender that waits for that entry know how far it has come. Any other sender has no such lane. */
    void reached(String sender, long seq, OutsideLane.Stage stage, @Nullable Payload reply) {
        OutsideLane lane = sender.startsWith("@") ? outside.get(sender.substring(1)) : null;
        if (lane != null) {
            lane.reached(seq, stage, reply);
            keptBytes += lane.recount();
        }
    }

    /** Frees its blocks, when it leaves. */
    void discard() {
        memory().discard();
        mailbox().discard();
        outbox().discard();
        lanes().discard();
        outside.values().forEach(OutsideLane::discard);
    }

    /** Moves its blocks out of the pages that are being emptied. */
    void move() {
        memory().move();
        mailbox().move();
        outbox().move();
        lanes().move();
    }

    long bytesInArena() {
        return memory().usedBytes() + mailbox().usedBytes() + outbox().usedBytes() + lanes().usedBytes();
    }

    /** Brings the fields that only a leader reads in every turn into the cache. The result means nothing. */
    long peekRest() {
        return incarnation + (arrival == null ? 0 : 1);
    }

    /** The same for the objects that a snapshot reads, and notes its tables for the arena to read ahead. */
    long foreseeAll() {
        memory().foreseeAll();
        lanes().foreseeAll();
        return peekRest() + name.length() + effects.size() + outside.size() + trail.size();
    }
}
