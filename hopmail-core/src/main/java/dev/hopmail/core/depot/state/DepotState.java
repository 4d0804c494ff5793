package dev.hopmail.core.depot.state;

import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Spiller;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.parcel.Inbound;
import dev.hopmail.core.parcel.Outbound;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.store.NameIndex;
import dev.hopmail.core.store.NumberIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A depot's replicated state. Applying a record must never depend on the order of {@link #agents}. */
public final class DepotState {
    private static final int AUDIT_ENTRIES = 2_000;

    public final Outbound outbound = new Outbound();
    public final Inbound inbound;
    public final Segments segments = new Segments();
    /** Oldest first. An agent has a pointer here only while it is not resident. */
    public final SequencedMap<String, DepotItem.Pointer> pointers = new LinkedHashMap<>();

    public final ArrayDeque<AuditEntry> audit = new ArrayDeque<>();
    /** The entries that have made room for others, since the level at which snapshots keep this count. */
    public long auditDropped;

    /** By group, the last entry on which its log may rest. Only format 4 wrote it, so that copies of folders can be compared. */
    public final Map<Integer, LogPosition> heard = new TreeMap<>();
    /** Likewise, by home: an entry by which it had recorded all the retirements that this depot has forgotten. */
    public final Map<Integer, LogPosition> retirements = new TreeMap<>();

    public final Totals totals;
    public final CanaryHarm harm = new CanaryHarm();
    public final DepotHolds holds = new DepotHolds();
    public final UnknownOutcomes unknownOutcomes = new UnknownOutcomes();
    /** By host, the newest version of the map by which this depot has let it go to another. */
    public final Map<String, Long> cededHosts = new TreeMap<>();

    private final NameIndex<Resident> agents = new NameIndex<>(new NameIndex.Naming<>() {
        @Override
        public Name nameOf(Resident agent) {
            return agent.name(new Name());
        }

        @Override
        public boolean isNamed(Resident agent, Name name) {
            return agent.isNamed(name);
        }
    });
    private final NumberIndex<Resident> attached = new NumberIndex<>();

    private final Compaction compaction;
    private final BacklogStreams streams = new BacklogStreams();

    private long pointersFootprint;
    private long auditFootprint;
    private long attachments;
    DepotItem.@Nullable Restore restore;

    // Stored, so that the compiler keeps what is read ahead.
    long sink;

    private boolean dropped;
    private int snapshots;
    private @Nullable Chunks<DepotItem> snapshot;
    /** The agent of a parcel whose parts are being restored. */
    private @Nullable Resident packing;

    /** One that never spills. */
    public DepotState() {
        this(SpillDisk.NONE, 0);
    }

    public DepotState(SpillDisk disk, long hashKey) {
        totals = new Totals(disk, hashKey);
        inbound = new Inbound(totals.mail);
        compaction = new Compaction(totals);
    }

    public @Nullable Resident agent(Name name) {
        return agents.get(name);
    }

    public @Nullable Resident agent(String name) {
        return agent(Name.of(name));
    }

    public @Nullable Resident attached(long attachment) {
        return attached.get(attachment);
    }

    /** The same for a batch, whose agents it brings into the cache. */
    public @Nullable Resident[] attached(long[] batch) {
        long sum = 0;
        for (long attachment : batch) {
            sum += attached.peek(attachment);
        }
        @Nullable Resident[] found = new Resident[batch.length];
        for (int i = 0; i < batch.length; i++) {
            found[i] = attached.get(batch[i]);
        }
        sink += sum + AgentPass.read(found);
        return found;
    }

    public Collection<Resident> agents() {
        return agents;
    }

    /** As {@link NameIndex#page}. */
    public int page(int from, int most, Consumer<Resident> visitor) {
        return agents.page(from, most, visitor);
    }

    /** For a pass over very many agents, in which none leaves. */
    public void forEach(Iterable<Resident> many, Consumer<Resident> action) {
        AgentPass.forEach(this, many.iterator(), action);
    }

    /** As {@link NumberIndex#peek}. */
    public long peekAttached(long attachment) {
        return attached.peek(attachment);
    }

    /** As {@link NameIndex#peek}. */
    long peekNamed(int nameHash) {
        return agents.peek(nameHash);
    }

    /** As {@link #attached}, but it does not read the resident, as a check of its class would. */
    @Nullable
    Object guessAttached(long attachment) {
        return attached.get(attachment);
    }

    /** As {@link NameIndex#guess}. */
    @Nullable
    Object guessNamed(int nameHash) {
        return agents.guess(nameHash);
    }

    /** Precedes every change to a resident, so that a snapshot under way gets it as it was. */
    void edit(Resident agent) {
        if (snapshot != null && awaitsSnapshot(agent)) {
            snapshot.add(capture(agent));
        }
    }

    boolean snapshotting() {
        return snapshot != null;
    }

    boolean awaitsSnapshot(Resident agent) {
        return snapshotting() && agent.snapshot != snapshots;
    }

    /** The resident of that name and incarnation, ready for a change. */
    @Nullable
    Resident edit(String name, long incarnation) {
        Resident agent = agent(name);
        if (agent == null || agent.incarnation != incarnation) {
            return null;
        }
        edit(agent);
        return agent;
    }

    Resident add(AgentImage image) {
        Resident agent = new Resident(image, totals.mail);
        agent.snapshot = snapshots;
        Invariant.check(agents.add(agent), "an agent lands only where it is not");
        removePointer(agent.name);
        recount(agent);
        return agent;
    }

    /** Follows any change to a resident but one to its lanes, values or timers, or mail that leaves room in its queue. */
    void recount(Resident agent) {
        totals.count(agent);
    }

    /** For the simulator: throws unless the running totals equal sums over all agents. */
    public void checkTotals() {
        totals.checkTraits();
        Invariant.check(
                totals.mail.inMailboxes() == sum(agent -> agent.mailbox().waiting())
                        && totals.mail.inOutboxes()
                                == sum(agent -> agent.outbox().size())
                        && totals.effects() == sum(agent -> agent.effects.size())
                        && totals.effectsFootprint() == sum(agent -> agent.effects.footprint())
                        && totals.failuresFootprint() == sum(Resident::failuresFootprint)
                        && totals.mail.lanes() == sum(agent -> agent.lanes().size())
                        && totals.mail.footprint() == sum(agent -> agent.footprint() - agent.footprintOutsideArena()),
                "every change to an agent is counted");
        Invariant.check(totals.mail.arena.usedBytes() == sum(Resident::bytesInArena), "every block has one owner");
        totals.mail.checkRuns(sum(Resident::runs));
    }

    /** Does a little of what housekeeping is due. It changes nothing that is replicated. */
    public void tidy(boolean heapIsShort) {
        totals.mail.spiller.tick(heapIsShort);
        compaction.step();
    }

    /** As {@link Spiller#relieve}. */
    public void relieve() {
        totals.mail.spiller.relieve();
    }

    /** What it holds in its spill file. Members differ in this. */
    public long spilledBytes() {
        return totals.mail.spiller.spilledBytes();
    }

    public boolean cannotSpill() {
        return totals.mail.spiller.refused();
    }

    /** For a replay that has no more use for them, but may have for its parcels. */
    public void dropAgents() {
        List.copyOf(agents).forEach(this::remove);
        dropped = true;
    }

    /** Deletes that file, when it is given up. */
    public void close() {
        totals.mail.spiller.close();
    }

    private long sum(ToLongFunction<Resident> part) {
        return agents.stream().mapToLong(part).sum();
    }

    /** The heap that all of it takes, as {@link Footprint} estimates it. */
    public long footprint() {
        return totals.footprint()
                + pointersFootprint
                + auditFootprint
                + outbound.footprint()
                + inbound.footprint()
                + segments.footprint()
                + holds.footprint()
                + unknownOutcomes.footprint();
    }

    void remove(Resident agent) {
        agents.removeNamed(agent.name(new Name()));
        totals.remove(agent);
        agent.discard();
    }

    void attach(Resident agent) {
        agent.attachment = ++attachments;
        attached.add(agent.attachment, agent);
    }

    /** Hosts may still have copies under the numbers up to that. */
    void skipAttachments(long through) {
        attachments = Math.max(attachments, through);
    }

    /** For a new era, in which every channel starts again. */
    void forgetOtherGroups() {
        outbound.clear();
        inbound.clear();
        pointers.clear();
        pointersFootprint = 0;
        heard.clear();
        retirements.clear();
        harm.clear();
        holds.unlistAll();
        restore = null;
    }

    void detach(Resident agent) {
        attached.remove(agent.attachment);
        agent.attachment = 0;
    }

    void addPointer(DepotItem.Pointer pointer) {
        pointersFootprint += footprintOf(pointer) - footprintOf(pointers.put(pointer.agent(), pointer));
    }

    void removePointer(String agent) {
        pointersFootprint -= footprintOf(pointers.remove(agent));
    }

    private static long footprintOf(DepotItem.@Nullable Pointer pointer) {
        return pointer == null
                ? 0
                : Footprint.NAME
                        + Footprint.ofChars(pointer.agent())
                        + Footprint.ofChars(pointer.next().host());
    }

    void audit(AuditEntry entry, boolean countsDrops) {
        audit.add(entry);
        auditFootprint += entry.footprint();
        if (audit.size() > AUDIT_ENTRIES) {
            auditFootprint -= audit.remove().footprint();
            auditDropped += countsDrops ? 1 : 0;
        }
    }

    private DepotItem capture(Resident agent) {
        agent.snapshot = snapshots;
        if (!agent.hasSpilled()) {
            return AgentParts.of(agent, Objects.requireNonNull(snapshot)::add);
        }
        Backlog backlog = Backlog.of(agent);
        String name = agent.name;
        stream(backlog, piece -> new DepotItem.Queued(name, piece));
        return AgentParts.without(backlog, agent, Objects.requireNonNull(snapshot)::add);
    }

    /** Has the snapshot under way write a backlog's pieces, after the item that is being made, and then release it. */
    void stream(Backlog backlog, Function<Backlog.Piece, DepotItem> asItem) {
        streams.add(backlog, asItem);
    }

    /** Each agent is encoded when its turn comes, or just before it first changes. */
    public Iterator<byte[]> snapshot(int stepBytes) {
        Invariant.check(!dropped, "a state whose agents were dropped is never written");
        int number = ++snapshots;
        streams.abandon();
        List<DepotItem> fixed = new ArrayList<>(pointers.values());
        fixed.add(new DepotItem.Header(
                attachments, outbound.issued(), inbound.landed(), List.of(), List.copyOf(audit), auditDropped));
        inbound.old.partials().forEach(partial -> fixed.add(new DepotItem.OldLanding(partial)));
        inbound.kept().forEach(kept -> fixed.add(new DepotItem.Landing(kept)));
        fixed.add(new DepotItem.Heard(new TreeMap<>(heard)));
        fixed.add(new DepotItem.CededHosts(new TreeMap<>(cededHosts)));
        fixed.add(new DepotItem.Retirements(new TreeMap<>(retirements)));
        fixed.addAll(harm.all());
        holds.asItem().ifPresent(fixed::add);
        unknownOutcomes.after("").forEach(outcome -> fixed.add(new DepotItem.Unknown(outcome)));
        if (restore != null) {
            fixed.add(restore);
        }
        outbound.parcels().forEach(parcel -> fixed.add(new DepotItem.Shipping(parcel)));
        outbound.copyBacklogs((id, backlog) -> stream(backlog, piece -> new DepotItem.ShippingMail(id, piece)));
        inbound.copyBacklogs((backlog, kept) -> stream(backlog, kept.andThen(DepotItem.LandingMail::new)));
        segments.held().forEach((id, letters) -> stream(letters.copy(), piece -> new DepotItem.LeftMail(id, piece)));
        segments.spent().forEach((id, holder) -> fixed.add(new DepotItem.SpentSegment(id, holder)));
        Iterator<DepotItem> first = fixed.iterator();
        Iterator<Resident> unread = totals.directory.iterator();
        ArrayDeque<Resident> left = new ArrayDeque<>();
        snapshot = new Chunks<>(DepotItem.class, stepBytes, new Iterator<DepotItem>() {
            @Override
            public boolean hasNext() {
                while (readAhead() && !awaitsSnapshot(left.getFirst())) {
                    left.remove();
                }
                boolean more = first.hasNext() || !left.isEmpty() || streams.hasNext();
                if (!more && number == snapshots) {
                    // So that no later change has to ask whether its agent is in it.
                    snapshot = null;
                }
                return more;
            }

            @Override
            public DepotItem next() {
                if (streams.hasNext()) {
                    return streams.next(stepBytes);
                }
                if (!first.hasNext()) {
                    return capture(left.remove());
                }
                DepotItem item = first.next();
                return item instanceof DepotItem.Shipping(Parcel parcel)
                        ? AgentParts.of(parcel, Objects.requireNonNull(snapshot)::add)
                        : item;
            }

            // Says whether any agent is left.
            private boolean readAhead() {
                if (left.isEmpty()) {
                    while (left.size() < Lookahead.WIDTH && unread.hasNext()) {
                        left.add(unread.next());
                    }
                    sink += Lookahead.readForSnapshot(DepotState.this, left);
                }
                return !left.isEmpty();
            }
        });
        return snapshot;
    }

    public void restore(DepotItem item) {
        switch (item) {
            case DepotItem.Header header -> {
                attachments = header.attachments();
                outbound.restore(header.issued());
                header.landed().forEach(inbound::restore);
                header.partials().forEach(inbound.old::restore);
                header.audit().forEach(entry -> audit(entry, false));
                auditDropped = header.auditDropped();
            }
            case DepotItem.Seated(AgentImage image, long attachment) -> {
                Resident agent = add(image);
                agent.attachment = attachment;
                if (attachment != 0) {
                    attached.add(attachment, agent);
                }
            }
            case DepotItem.Part part -> extend(part.agent(), agent -> AgentParts.restore(agent, part));
            case DepotItem.Annex annex -> extend(annex.agent(), agent -> AgentParts.restore(agent, annex));
            case DepotItem.Queued queued -> extend(queued.agent(), queued.piece()::addTo);
            case DepotItem.Packing(AgentImage image) -> packing = new Resident(image, totals.mail);
            case DepotItem.Packed(Parcel.Id id) -> {
                outbound.restore(pack(id, Objects.requireNonNull(packing)));
                packing = null;
            }
            case DepotItem.OldLanding landing -> inbound.old.restore(landing.partial());
            case DepotItem.Landing(Inbound.Kept kept) -> inbound.restore(kept);
            case DepotItem.CededHosts kept -> cededHosts.putAll(kept.mapVersions());
            case DepotItem.LandingMail(Inbound.KeptMail kept) -> inbound.restore(kept);
            case DepotItem.ShippingMail mail -> outbound.restore(mail.id(), mail.piece(), totals.mail);
            case DepotItem.LeftMail mail -> segments.restore(mail, totals.mail);
            case DepotItem.SpentSegment spent -> segments.spend(spent.segment(), spent.holder());
            case DepotItem.Heard kept -> heard.putAll(kept.positions());
            case DepotItem.Retirements kept -> retirements.putAll(kept.positions());
            case DepotItem.Harm kept -> harm.put(kept);
            case DepotItem.Holds kept -> holds.restore(kept);
            case DepotItem.Unknown kept -> unknownOutcomes.add(kept.outcome(), DepotEvents.NONE);
            case DepotItem.Restore last -> restore = last;
            case DepotItem.Pointer pointer -> addPointer(pointer);
            case DepotItem.Shipping shipping -> outbound.restore(refrozen(shipping.parcel()));
        }
        relieve();
    }

    private void extend(String name, Consumer<Resident> addition) {
        if (packing != null) {
            addition.accept(packing);
        } else {
            Resident agent = Objects.requireNonNull(agent(name));
            addition.accept(agent);
            recount(agent);
        }
    }

    /** An older release put an agent's parts in another order than a member does that has replayed its departure. */
    private Parcel refrozen(Parcel parcel) {
        return parcel.cargo() instanceof AgentImage image
                ? pack(parcel.id(), new Resident(image, totals.mail))
                : parcel;
    }

    private Parcel pack(Parcel.Id id, Resident agent) {
        Parcel parcel = new Parcel(id, agent.frozenWithoutBacklog());
        outbound.restore(id, Backlog.of(agent));
        agent.discard();
        return parcel;
    }
}
