package dev.hopmail.core.backup;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.AgentImage;
import dev.hopmail.core.depot.state.AgentImages;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.home.Home;
import dev.hopmail.core.home.HomeItem;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.ChannelEnds;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.roster.Roster;
import dev.hopmail.core.roster.RosterView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replays a cut, and checks that its groups agree. It holds one group's state at a time, and every agent's name. */
public final class Verifier {
    private static final int MOST_FAULTS = 10;
    private static final int STEP_BYTES = 1 << 20;
    private static final Codec<HomeItem> HOME_ITEMS = Codec.of(HomeItem.class);

    /**
     * What a cut holds.
     *
     * @param agents those that live, of which {@code moving} are in parcels
     * @param messages in their mailboxes and outboxes
     * @param commands those that have not ended, with reads
     * @param digest of all agents and names. It is the same for equal states, whichever members they were copied from.
     */
    public record Summary(
            long agents, long moving, long retired, long messages, long commands, int bundles, String digest) {}

    /** What is kept of an agent. {@code ended} ones wait for their home to know of it. */
    private record Found(
            String place, long incarnation, boolean ended, long messages, long commands, List<Segment> segments) {}

    private record Shipped(int source, Parcel.Id id, String agent, Found found) {}

    private final Manifest manifest;
    private final Map<Integer, String> labels = new HashMap<>();
    private final Map<String, Found> agents = new HashMap<>();
    private final List<HomeItem.Name> names = new ArrayList<>();
    private final List<Shipped> parcels = new ArrayList<>();
    private final ChannelEnds ends = new ChannelEnds();
    private final SegmentCensus segments = new SegmentCensus();
    private final List<String> faults = new ArrayList<>();
    private final long[] digest = new long[2];
    private int bundles;

    private Verifier(Manifest manifest) {
        this.manifest = manifest;
        manifest.parts().forEach(part -> labels.put(part.group(), part.label()));
    }

    /** Throws {@link BackupException} if the groups disagree. */
    public static Summary verify(Backup backup, SpillDisk disk) {
        return verify(backup, disk, (_, _) -> {});
    }

    /** {@code replayed} sees each group's state in turn, the roster's first. */
    public static Summary verify(Backup backup, SpillDisk disk, BiConsumer<Manifest.Part, GroupState> replayed) {
        Verifier verifier = new Verifier(backup.manifest());
        for (Manifest.Part part : backup.manifest().parts()) {
            GroupState state = backup.replay(part, disk);
            switch (part.kind()) {
                case ROSTER -> verifier.add(RosterView.of((Roster) state.service()));
                case HOME -> verifier.add(part.group(), (Home) state.service());
                case DEPOT -> verifier.add(part.group(), ((Depot) state.service()).state());
            }
            replayed.accept(part, state);
            state.clear();
        }
        return verifier.judge();
    }

    private void add(RosterView roster) {
        ClusterMap map = roster.map();
        for (ClusterMap.Group group : map.usedGroups()) {
            if (!labels.containsKey(group.id())) {
                faults.add("it lacks " + group.label());
            }
        }
        if (map.groups().size() < labels.size()) {
            faults.add("its map lacks a group");
        }
        bundles = roster.bundles().size();
        if (map.bundle() != 0 && roster.bundles().stream().noneMatch(bundle -> bundle.version() == map.bundle())) {
            faults.add("it lacks the active bundle, " + map.bundle());
        }
    }

    private void add(int group, Home home) {
        home.snapshot(STEP_BYTES)
                .forEachRemaining(chunk -> Chunks.unpack(HomeItem.class, chunk, item -> {
                    if (item instanceof HomeItem.Name name) {
                        names.add(name);
                        addToDigest(HOME_ITEMS.encode(name));
                    } else if (item instanceof HomeItem.Issued(Map<Integer, Long> numbers)) {
                        ends.issued(group, numbers);
                    } else if (item instanceof HomeItem.Shipping(Parcel parcel)) {
                        add(group, parcel, null);
                    }
                }));
    }

    private void add(int group, DepotState depot) {
        ends.issued(group, depot.outbound.issued());
        depot.outbound.parcels().forEach(parcel -> add(group, parcel, depot.outbound.backlog(parcel.id())));
        ends.landed(group, depot.inbound.landed());
        segments.add(group, depot.segments);
        depot.segments.held().values().forEach(letters -> addToDigest(sink -> AgentImages.encode(letters, sink)));
        String place = label(group);
        depot.agents().forEach(agent -> place(agent.name, found(place, agent)));
    }

    private Found found(String place, Resident agent) {
        addToDigest(sink -> AgentImages.encode(agent, sink));
        return new Found(
                place,
                agent.incarnation,
                agent.ended,
                (long) agent.mailbox().waiting() + agent.outbox().size(),
                agent.effects.size(),
                List.copyOf(agent.mailbox().segments()));
    }

    private void add(int source, Parcel parcel, @Nullable Backlog backlog) {
        Found found = found("a parcel of " + label(source), parcel.cargo(), backlog);
        ends.kept(source, parcel.id());
        parcels.add(new Shipped(source, parcel.id(), parcel.cargo().name(), found));
    }

    private Found found(String place, Cargo cargo, @Nullable Backlog backlog) {
        addToDigest(sink -> AgentImages.encode(cargo, backlog, sink));
        if (!(cargo instanceof AgentImage image)) {
            return new Found(place, 1, false, 0, 0, List.of());
        }
        List<Segment> left = image.mailbox().segments();
        long messages = (backlog == null ? 0 : backlog.messages())
                + left.stream().mapToLong(Segment::letters).sum();
        return new Found(
                place,
                image.incarnation(),
                image.ended(),
                messages,
                image.effects().pending().size(),
                left);
    }

    private void addToDigest(Consumer<Consumer<byte[]>> pieces) {
        Sha256 all = new Sha256();
        pieces.accept(piece -> all.add(piece, 0, piece.length));
        addToDigest(HexFormat.of().parseHex(all.hex()));
    }

    /** A sum, since members keep their agents in different orders. */
    private void addToDigest(byte[] encoded) {
        ByteBuffer hash = ByteBuffer.wrap(Sha256.of(encoded));
        digest[0] += hash.getLong();
        digest[1] += hash.getLong();
    }

    private void place(String agent, Found found) {
        Found other = agents.put(agent, found);
        if (other != null) {
            faults.add(agent + " is in " + other.place() + " and in " + found.place());
        }
    }

    private Summary judge() {
        long moving = checkChannels();
        long messages = agents.values().stream().mapToLong(Found::messages).sum();
        long commands = agents.values().stream().mapToLong(Found::commands).sum();
        long living = agents.values().stream().filter(found -> !found.ended()).count();
        checkSegments();
        checkNames();
        if (!faults.isEmpty()) {
            throw new BackupException("the groups of cut " + manifest.cut() + " disagree: "
                    + String.join("; ", faults.subList(0, Math.min(faults.size(), MOST_FAULTS))));
        }
        String hex = HexFormat.of().toHexDigits(digest[0]) + HexFormat.of().toHexDigits(digest[1]);
        return new Summary(living, moving, names.size() - living, messages, commands, bundles, hex);
    }

    /** Each parcel that was issued has landed or is kept, and no other has landed. Returns how many have yet to. */
    private long checkChannels() {
        List<Shipped> travelling = parcels.stream()
                .filter(parcel -> !ends.hasLanded(parcel.source(), parcel.id()))
                .toList();
        travelling.forEach(parcel -> place(parcel.agent(), parcel.found()));
        for (ChannelEnds.Channel channel : ends.withUnsent()) {
            faults.add(label(channel.target()) + " has a parcel that " + label(channel.source()) + " has not sent");
        }
        for (ChannelEnds.Channel channel : ends.withDropped()) {
            faults.add(label(channel.source()) + " has dropped a parcel that " + label(channel.target()) + " lacks");
        }
        return travelling.size();
    }

    private void checkSegments() {
        Map<String, List<Segment>> tails = new HashMap<>();
        agents.forEach((agent, found) -> {
            for (Segment segment : found.segments()) {
                tails.put(agent, found.segments());
                if (!segments.has(agent, segment)) {
                    faults.add(label(segment.depot()) + " lacks mail that " + agent + " left there");
                }
            }
        });
        segments.orphans(tails).forEach(agent -> faults.add(agent + " does not know of mail that it left in a depot"));
    }

    private void checkNames() {
        for (HomeItem.Name name : names) {
            Found found = agents.remove(name.agent());
            if (name.lastLanes() != null) {
                if (found != null && !found.ended()) {
                    faults.add(name.agent() + " has retired, but lives in " + found.place());
                }
            } else if (found == null) {
                faults.add(name.agent() + " is in no depot or parcel");
            } else if (found.incarnation() < name.location().incarnation()) {
                faults.add("the home of " + name.agent() + " knows of a hop that " + found.place() + " lacks");
            }
        }
        agents.forEach((agent, found) -> faults.add(agent + " is in " + found.place() + ", but no home knows it"));
    }

    private String label(int group) {
        return labels.getOrDefault(group, "group " + group);
    }
}
