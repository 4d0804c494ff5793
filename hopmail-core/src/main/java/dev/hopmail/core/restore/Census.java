package dev.hopmail.core.restore;

import dev.hopmail.client.Location;
import dev.hopmail.core.backup.SegmentCensus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.AgentImages;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.Service;
import dev.hopmail.core.home.HomeItem;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Inbound;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.Parcel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where every agent is, found by replaying one group at a time. It keeps names and parcels, and no resident or long backlog. In one cut
 * each living name has exactly one copy. Among logs of different moments the latest {@link Stay} counts.
 */
final class Census {
    /** An agent's newest copy. {@code parcel} is null if it is resident, and {@code ended} says that it has retired. It has recorded that many {@code effects}. */
    record Whereabouts(
            Location location,
            @Nullable Shipment parcel,
            boolean ended,
            long era,
            long effects,
            List<Segment> segments) {
        private Stay stay() {
            return new Stay(era, location.incarnation());
        }
    }

    /** A restore may have undone any hop or retirement of an earlier era, so incarnations are compared only within one. */
    private record Stay(long era, long incarnation) {
        boolean after(Stay other) {
            return era != other.era ? era > other.era : incarnation > other.incarnation;
        }

        Stay orLater(Stay other) {
            return other.after(this) ? other : this;
        }
    }

    /** Unless it is {@code whole}, its backlog has been left in its source. */
    record Shipment(int source, Parcel parcel, boolean whole) {}

    private static final int KEPT_BACKLOG_BYTES = 256 << 10;
    private static final int CHUNK_BYTES = 1 << 20;

    final Evenness evenness;
    /** Alive by their homes or by a pointer, and in no depot or parcel. */
    final SortedSet<String> lost = new TreeSet<>();
    /** Found more than once, or alive although their homes have them as retired. */
    final SortedSet<String> doubled = new TreeSet<>();
    /** Known to have moved on from the copy that is left. */
    final SortedSet<String> outdated = new TreeSet<>();

    /** By agent, the segments of its tail that no depot has. */
    final SortedMap<String, List<Segment>> lostMail = new TreeMap<>();

    private final SegmentCensus segments = new SegmentCensus();
    private final Remains remains;
    private final Map<String, Whereabouts> agents = new HashMap<>();
    private final Map<Integer, List<Inbound.Landed>> landed = new TreeMap<>();
    private final List<Shipment> shipments = new ArrayList<>();
    /** The latest that a pointer names. */
    private final Map<String, Stay> pointedAt = new HashMap<>();

    private final Map<String, Long> lastSaved = new HashMap<>();

    /** {@code progress} hears of each group as its turn comes. */
    Census(ClusterMap map, Remains remains, Consumer<ClusterMap.Group> progress) {
        this.remains = remains;
        evenness = new Evenness(map, remains);
        for (ClusterMap.Group group : ofKind(map, ClusterMap.Kind.DEPOT)) {
            progress.accept(group);
            countDepot(
                    group.id(),
                    ((Depot) remains.replay(group.kind(), group.id()).service()).state());
        }
        countParcels();
        for (ClusterMap.Group group : ofKind(map, ClusterMap.Kind.HOME)) {
            progress.accept(group);
            countHome(group.id(), remains.replay(group.kind(), group.id()).service());
        }
        pointedAt.forEach(this::expect);
        agents.forEach(this::countTail);
    }

    /**
     * Whether those that are {@link #lost} have probably retired after their homes' logs end. An agent enters a depot only in a
     * parcel, so with every depot and parcel at hand it can have gone in no other way.
     */
    boolean lostHaveRetired(ClusterMap map) {
        return remains.source() == Restore.Source.SALVAGE
                && !evenness.lacksParcels()
                && map.groups().stream()
                        .filter(group -> group.kind() != ClusterMap.Kind.ROSTER && !group.unused())
                        .allMatch(group ->
                                remains.groups().contains(group.id()) && remains.eraOf(group.id()) == map.era());
    }

    private void countTail(String agent, Whereabouts copy) {
        for (Segment segment : copy.segments()) {
            // Another era may have used its number for other mail.
            if (!segments.has(agent, segment) || remains.eraOf(segment.depot()) != copy.era()) {
                lostMail.computeIfAbsent(agent, _ -> new ArrayList<>()).add(segment);
            }
        }
    }

    /** Whether that depot's segment is in the tail of its agent. */
    boolean needs(int depot, Segment.Id id) {
        Whereabouts copy = agents.get(id.agent());
        return copy != null
                && copy.segments().stream()
                        .filter(segment -> segment.depot() == depot && segment.number() == id.number())
                        .anyMatch(segment ->
                                !lostMail.getOrDefault(id.agent(), List.of()).contains(segment));
    }

    private static List<ClusterMap.Group> ofKind(ClusterMap map, ClusterMap.Kind kind) {
        return map.groups().stream().filter(group -> group.kind() == kind).toList();
    }

    private void countDepot(int depot, DepotState state) {
        for (Resident agent : state.agents()) {
            found(
                    agent.name,
                    new Whereabouts(
                            new Location(agent.host, depot, agent.incarnation),
                            null,
                            agent.ended,
                            remains.eraOf(depot),
                            agent.effects.recorded(),
                            List.copyOf(agent.mailbox().segments())));
            countLanes(() -> agent.lanes().image(false));
        }
        state.pointers.forEach((agent, pointer) -> pointedAt.merge(
                agent, new Stay(remains.eraOf(depot), pointer.next().incarnation()), Stay::orLater));
        for (Parcel parcel : state.outbound.parcels()) {
            Backlog backlog = state.outbound.backlog(parcel.id());
            boolean whole = backlog == null || backlog.footprint() <= KEPT_BACKLOG_BYTES;
            shipments.add(new Shipment(
                    depot, whole ? new Parcel(parcel.id(), AgentImages.of(state, parcel)) : parcel, whole));
        }
        landed.put(depot, state.inbound.landed());
        segments.add(depot, state.segments);
        evenness.sent(depot, state.outbound.issued(), state.outbound.parcels());
        evenness.landed(depot, state.inbound.landed());
        evenness.restsOn(depot, state.heard);
        evenness.restsOn(depot, state.retirements);
    }

    /** A parcel is kept for a moment after it has landed, and its agent may even have gone on. */
    private void countParcels() {
        for (Shipment shipment : shipments) {
            Parcel.Id id = shipment.parcel().id();
            boolean arrived = remains.eraOf(shipment.source()) == remains.eraOf(id.group())
                    && landed.getOrDefault(id.group(), List.of()).stream()
                            .anyMatch(channel -> channel.source() == shipment.source() && channel.has(id.number()));
            if (!arrived && landed.containsKey(id.group())) {
                Cargo cargo = shipment.parcel().cargo();
                Location location = cargo instanceof AgentImage image
                        ? new Location(image.host(), id.group(), image.incarnation())
                        : new Location(((Newborn) cargo).host(), id.group(), 1);
                long effects =
                        cargo instanceof AgentImage image ? image.effects().recorded() : 0;
                List<Segment> left =
                        cargo instanceof AgentImage image ? image.mailbox().segments() : List.of();
                found(
                        cargo.name(),
                        new Whereabouts(location, shipment, false, remains.eraOf(shipment.source()), effects, left));
                if (cargo instanceof AgentImage image) {
                    countLanes(image::lanes);
                }
            }
        }
        shipments.clear();
    }

    /** In one cut no receiver is ahead of its sender. */
    private void countLanes(Supplier<Lanes.Image> lanes) {
        if (remains.source() == Restore.Source.SALVAGE) {
            lanes.get().last().forEach((sender, seq) -> lastSaved.merge(sender, seq, Math::max));
        }
    }

    /** In a salvage, the highest number of that sender's mail that any agent has saved. Otherwise 0. */
    long lastSavedOf(String sender) {
        return lastSaved.getOrDefault(sender, 0L);
    }

    /** Whether its agent is there, and has had the turn that recorded it. */
    boolean hasRecorded(CommandNote command) {
        Whereabouts copy = agents.get(command.agent());
        return copy != null && command.isAmongFirst(copy.effects());
    }

    private void found(String agent, Whereabouts copy) {
        agents.merge(agent, copy, (first, second) -> {
            doubled.add(agent);
            return second.stay().after(first.stay()) ? second : first;
        });
    }

    private void countHome(int home, Service<?> service) {
        List<Parcel> parcels = new ArrayList<>();
        Map<Integer, Long> issued = new TreeMap<>();
        List<HomeItem.Name> names = new ArrayList<>();
        forEachItem(service, item -> {
            switch (item) {
                case HomeItem.Name name -> names.add(name);
                case HomeItem.Shipping(Parcel parcel) -> parcels.add(parcel);
                case HomeItem.Issued numbers -> issued.putAll(numbers.numbers());
                case HomeItem.Heard heard -> evenness.restsOn(home, heard.positions());
                default -> {}
            }
        });
        evenness.sent(home, issued, parcels);
        parcels.forEach(parcel -> shipments.add(new Shipment(home, parcel, true)));
        countParcels();
        names.forEach(name -> countName(name, remains.eraOf(home)));
    }

    private void countName(HomeItem.Name name, long era) {
        if (!name.retired()) {
            expect(name.agent(), new Stay(era, name.location().incarnation()));
            return;
        }
        pointedAt.computeIfPresent(name.agent(), (_, stay) -> stay.era() > era ? stay : null);
        Whereabouts copy = agents.get(name.agent());
        if (copy != null && !copy.ended() && copy.era() <= era) {
            agents.remove(name.agent());
            doubled.add(name.agent());
        }
    }

    private void expect(String agent, Stay stay) {
        Whereabouts copy = agents.get(agent);
        if (copy == null) {
            lost.add(agent);
        } else if (stay.era() >= copy.era()
                && stay.incarnation() > copy.location().incarnation()) {
            outdated.add(agent);
        }
    }

    static void forEachItem(Service<?> home, Consumer<HomeItem> action) {
        home.snapshot(CHUNK_BYTES).forEachRemaining(chunk -> Chunks.unpack(HomeItem.class, chunk, action));
    }

    Map<String, Whereabouts> agents() {
        return Collections.unmodifiableMap(agents);
    }
}
