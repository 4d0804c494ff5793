package dev.hopmail.core.depot.state;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.Mailbox;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.PackedLanes;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.uplink.Memory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All of an agent, as it travels in a parcel or rests in a snapshot. See {@code Resident} for the fields. One that has been decoded borrows its values and lanes from its input. */
@Tag(2)
public record AgentImage(
        String name,
        String type,
        long incarnation,
        String host,
        long turns,
        Memory.Image memory,
        Mailbox.Image mailbox,
        Lanes.Image lanes,
        Outbox.Image outbox,
        Map<String, OutsideLane.Image> outside,
        @Since(5) Map<String, SourceMark> sources,
        long epochs,
        Effects.Image effects,
        Health health,
        @Nullable Arrival arrival,
        String wantedHost,
        int chain,
        Trail trail,
        List<Long> orders,
        boolean ended,
        long weight,
        @Since(3) List<Skips.Kept> skipped,
        @Since(3) String chosenHost,
        @Since(3) boolean staying,
        @Since(3) @Nullable HopRequest hopRequest,
        @Since(3) Map<String, Long> closedLanes,
        @Since(4) @Nullable PutOff putOff,
        @Since(4) long effectsBeforeHop,
        @Since(4) long parkedAtVersion,
        @Since(4) long ordersJudged,
        @Since(4) boolean retryOvertaken,
        @Since(4) @Nullable Ring ring,
        // Format 4 stored it, and nothing reads it.
        @Since(4) boolean firstWaits,
        @Since(5) @Nullable HopCauses hopCauses,
        @Since(7) List<OrderEnd> orderEnds,
        @Since(7) long pausedUnder,
        @Since(7) List<Long> numberedAtMoves,
        @Since(7) @Nullable FirstMessage awaitedFirst,
        @Since(9) Map<String, GrantedSender> grantedSenders)
        implements Cargo {

    static AgentImage of(Newborn newborn, long micros) {
        Payload first = newborn.first();
        Identity granted = newborn.granted();
        List<Entry.Letter> letters = newborn.letters();
        List<Entry> mail = first == null
                ? List.copyOf(letters)
                : List.of(new Entry.Letter(newborn.creator(), 1, micros, first, null));
        // Its creator keeps the letter until the copy that the home forwards has been recognized.
        Map<String, Long> lanes = letters.isEmpty()
                ? Map.of()
                : Map.of(newborn.creator(), letters.getLast().seq());
        return new AgentImage(
                newborn.name(),
                newborn.type(),
                1,
                newborn.host(),
                0,
                Memory.Image.EMPTY,
                new Mailbox.Image(mail, 1, false, null),
                new Lanes.Image(PackedLanes.of(lanes), newborn.floor(), 0, Map.of()),
                new Outbox.Image(Map.of(), 0, List.of()),
                Map.of(),
                Map.of(),
                0,
                new Effects.Image(List.of(), 0, 0),
                Health.FINE,
                new Arrival(Arrival.Cause.CREATED, ""),
                "",
                0,
                Trail.EMPTY.with(new AgentInfo.Hop(micros, newborn.host(), 1, Arrival.Cause.CREATED)),
                List.of(),
                false,
                newborn.weight(),
                List.of(),
                "",
                false,
                null,
                Map.of(),
                null,
                0,
                0,
                0,
                false,
                null,
                false,
                null,
                List.of(),
                0,
                List.of(),
                FirstMessage.of(newborn),
                granted == null ? Map.of() : Map.of(granted.name(), new GrantedSender(granted, newborn.host())));
    }

    /** Without all that {@link AgentParts} writes apart. */
    AgentImage bare() {
        Map<String, OutsideLane.Image> emptyLanes = new LinkedHashMap<>(outside);
        emptyLanes.replaceAll((_, lane) -> lane.withoutSlots());
        return new AgentImage(
                name,
                type,
                incarnation,
                host,
                turns,
                Memory.Image.EMPTY,
                new Mailbox.Image(List.of(), mailbox.numbered(), mailbox.closed(), mailbox.tail()),
                new Lanes.Image(PackedLanes.of(Map.of()), lanes.floor(), lanes.sweeps(), lanes.barred()),
                new Outbox.Image(Map.of(), outbox.issued(), outbox.recalls()),
                emptyLanes,
                Map.of(),
                epochs,
                new Effects.Image(List.of(), effects.recorded(), effects.releasedUnder()),
                health,
                arrival,
                wantedHost,
                chain,
                trail,
                orders,
                ended,
                weight,
                List.of(),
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
                firstWaits,
                hopCauses,
                orderEnds,
                pausedUnder,
                numberedAtMoves,
                awaitedFirst,
                grantedSenders);
    }

    @Override
    public List<Supplier<Slice>> parts() {
        return AgentParts.toTravel(this);
    }

    @Override
    public boolean timed() {
        return !effects.pending().isEmpty();
    }

    /** Its weight leaves out what follows. */
    @Override
    public long footprint() {
        long bytes = weight;
        for (Entry entry : mailbox.entries()) {
            bytes += entry instanceof Entry.Returned ? entry.footprint() : 0;
        }
        for (List<Outbox.Outgoing> queue : outbox.queues().values()) {
            for (Outbox.Outgoing outgoing : queue) {
                bytes += outgoing.letter().footprint();
            }
        }
        for (OutsideLane.Image lane : outside.values()) {
            for (OutsideLane.Slot slot : lane.window()) {
                bytes += OutsideLane.footprint(slot);
            }
        }
        for (String source : sources.keySet()) {
            bytes += SourceMark.footprint(source) + sources.get(source).extraBytes();
        }
        for (Effects.Pending effect : effects.pending()) {
            bytes += Effects.footprint(effect);
        }
        return bytes;
    }
}
