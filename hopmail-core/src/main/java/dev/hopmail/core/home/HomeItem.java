package dev.hopmail.core.home;

import dev.hopmail.client.Location;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.feed.FeedPart;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.parcel.LastRestore;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.route.Place;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a home's snapshot holds. */
public sealed interface HomeItem {
    /**
     * All that a home knows of a name, for ever.
     *
     * @param creator and {@code token} identify the creation, so that a repeat is told from a rival
     * @param lastLanes present once the agent has retired: how its outside lanes stood
     * @param history the number of the last letter of its history that is saved. That is a lane which needs no sweep
     */
    @Tag(1)
    record Name(
            String agent,
            Location location,
            String creator,
            long token,
            @Nullable List<LastLane> lastLanes,
            @Since(5) long history)
            implements HomeItem {
        /** One that has just been given out. */
        public Name(String agent, Location location, String creator, long token) {
            this(agent, location, creator, token, null, 0);
        }

        public Name at(Location other) {
            return new Name(agent, other, creator, token, lastLanes, history);
        }

        public Name retiredWith(List<LastLane> lanes) {
            return new Name(agent, location, creator, token, lanes, 0);
        }

        Name withHistory(long seq) {
            return new Name(agent, location, creator, token, lastLanes, seq);
        }

        public boolean retired() {
            return lastLanes != null;
        }

        Place place() {
            return new Place(location.depot(), location.incarnation());
        }
    }

    /** A refused creation. A late repeat must not succeed after its first message was returned as undeliverable. */
    @Tag(4)
    record Denied(String agent, String creator, long token) implements HomeItem {}

    @Tag(2)
    record Issued(Map<Integer, Long> numbers) implements HomeItem {}

    @Tag(3)
    record Shipping(Parcel parcel) implements HomeItem {}

    @Tag(5)
    record Floor(long floor) implements HomeItem {}

    @Tag(10)
    record FeedHead(FeedPart.Head head) implements HomeItem {}

    @Tag(11)
    record FeedRecords(FeedPart.Page page) implements HomeItem {}

    /** Ends the snapshot with which a restore begins that era. */
    @Tag(12)
    record FeedsFork(long era) implements HomeItem {}

    @Tag(31)
    record Heard(Map<Integer, LogPosition> positions) implements HomeItem {}

    /** Only snapshots of format 4 hold it. */
    @Tag(30)
    record Restore(LastRestore last) implements HomeItem {}
}
