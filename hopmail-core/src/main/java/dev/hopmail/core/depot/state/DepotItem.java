package dev.hopmail.core.depot.state;

import dev.hopmail.client.Hold;
import dev.hopmail.client.Location;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.hold.PastHolds;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.parcel.Inbound;
import dev.hopmail.core.parcel.OldPieces;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.uplink.Memory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a depot's snapshot holds. */
public sealed interface DepotItem {
    @Tag(1)
    record Header(
            long attachments,
            Map<Integer, Long> issued,
            List<Inbound.Landed> landed,
            List<OldPieces.Partial> partials,
            List<AuditEntry> audit,
            @Since(8) long auditDropped)
            implements DepotItem {}

    @Tag(2)
    record Seated(AgentImage image, long attachment) implements DepotItem {}

    /** More of a large agent, whose {@link Seated} or {@link Packing} came before it. */
    @Tag(9)
    record Part(String agent, Memory.Parts memory, List<Entry> mailbox, Map<String, List<Outbox.Outgoing>> outbox)
            implements DepotItem {}

    /** The same, for the other components that can be large. {@code outside} extends each lane's window. */
    @Tag(11)
    record Annex(
            String agent,
            List<Effects.Pending> effects,
            Map<String, List<OutsideLane.Slot>> outside,
            List<Skips.Kept> skipped,
            Map<String, Long> lanes,
            @Since(5) Map<String, SourceMark> sources)
            implements DepotItem {}

    /** More of the backlog of an agent that had spilled some. It comes at any time after that agent's other items. */
    @Tag(93)
    record Queued(String agent, Backlog.Piece piece) implements DepotItem {}

    /** Begins a large agent that is in a parcel. Its parts follow, and then {@link Packed}. */
    @Tag(12)
    record Packing(AgentImage image) implements DepotItem {}

    @Tag(13)
    record Packed(Parcel.Id id) implements DepotItem {}

    /** The next pieces of a parcel that has partly landed by an old log. Older snapshots have them all in the {@link Header}. */
    @Tag(14)
    record OldLanding(OldPieces.Partial partial) implements DepotItem {}

    /** More of a parcel that has partly landed. */
    @Tag(40)
    record Landing(Inbound.Kept kept) implements DepotItem {}

    @Tag(41)
    record LandingMail(Inbound.KeptMail kept) implements DepotItem {}

    /** More of the backlog of a parcel that is being shipped. It may come before that parcel. */
    @Tag(42)
    record ShippingMail(Parcel.Id id, Backlog.Piece piece) implements DepotItem {}

    /** More of a segment that this depot holds. */
    @Tag(140)
    @Since(8)
    record LeftMail(Segment.Id segment, Backlog.Piece piece) implements DepotItem {}

    /** A segment that its holder has yet to free. */
    @Tag(141)
    @Since(8)
    record SpentSegment(Segment.Id segment, int holder) implements DepotItem {}

    /** Left by a departing host: where the agent went. It outlives the host. {@code departure} counts its depot's parcels. */
    @Tag(3)
    record Pointer(
            String agent,
            Location next,
            long micros,
            @Since(3) long departure) implements DepotItem {}

    @Tag(4)
    record Shipping(Parcel parcel) implements DepotItem {}

    /** What a canary has done in this depot. Each text is the latest example, or empty. */
    @Tag(80)
    @Since(Canary.HARM_LEVEL)
    record Harm(
            long canary, long rejected, String rejection, int paused, String pause, DepotRecord.@Nullable Tried tried)
            implements DepotItem {}

    @Tag(70)
    record CededHosts(Map<String, Long> mapVersions) implements DepotItem {}

    @Tag(31)
    record Heard(Map<Integer, LogPosition> positions) implements DepotItem {}

    @Tag(32)
    record Retirements(Map<Integer, LogPosition> positions) implements DepotItem {}

    /** The depot's last restore. Work from before {@code stamp} may have been done already, in the future that was lost. */
    @Tag(10)
    record Restore(long stamp, long quietUntilMicros) implements DepotItem {}

    @Tag(120)
    @Since(8)
    record Holds(
            long version,
            List<Hold> holds,
            List<String> unlisted,
            List<String> released,
            PastHolds.Image past,
            @Since(9) List<String> handedIn)
            implements DepotItem {}

    @Tag(121)
    @Since(8)
    record Unknown(UnknownOutcome outcome) implements DepotItem {}
}
