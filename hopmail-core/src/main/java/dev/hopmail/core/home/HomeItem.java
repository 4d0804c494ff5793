package dev.hopmail.core.home;

import dev.hopmail.client.Location;
import dev.hopmail.core.codec.Tag;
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
     */
    @Tag(1)
    record Name(
            String agent,
            Location location,
            String creator,
            long token,
            @Nullable List<LastLane> lastLanes) implements HomeItem {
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

    @Tag(31)
    record Heard(Map<Integer, LogPosition> positions) implements HomeItem {}

    /** Only snapshots of format 4 hold it. */
    @Tag(30)
    record Restore(LastRestore last) implements HomeItem {}
}
