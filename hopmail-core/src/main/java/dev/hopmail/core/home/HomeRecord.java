package dev.hopmail.core.home;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.feed.FeedRequest;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.parcel.LastRestore;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.RouteFrame;
import java.util.Map;

/** What a home logs. */
public sealed interface HomeRecord {
    /** Takes a name, unless it is taken, and ships the new agent to a depot. */
    @Tag(1)
    record Create(Newborn newborn, int depot, long token) implements HomeRecord {}

    /** Takes a location if its incarnation is higher. {@code reporter} is the depot to tell. */
    @Tag(2)
    record Moved(int reporter, RouteFrame.Report report) implements HomeRecord {}

    @Tag(3)
    record Ended(int reporter, RouteFrame.Retired retired) implements HomeRecord {}

    @Tag(18)
    @Since(RouteFrame.Finished.LEVEL)
    record CloseHistory(String agent) implements HomeRecord {}

    @Tag(4)
    record Landed(Parcel.Id parcel) implements HomeRecord {}

    /** Refuses one creation for good, unless it has happened. */
    @Tag(5)
    record Deny(HomeItem.Denied denied) implements HomeRecord {}

    /** Raises the floor with which new agents' lanes start. */
    @Tag(6)
    record RaiseFloor(long floor) implements HomeRecord {}

    /** Adds a letter of an agent's history to its feed, if it is the next. */
    @Tag(10)
    record Append(Body.Mail mail) implements HomeRecord {}

    @Tag(11)
    record Keep(FeedRequest.Keep order) implements HomeRecord {}

    /** Only in format 4: entries of other groups on which this log rests. A restore compares copied folders by it. */
    @Tag(31)
    record Heard(Map<Integer, LogPosition> positions) implements HomeRecord {}

    /** Only logs of format 4 hold it. */
    @Tag(30)
    record Restore(LastRestore last) implements HomeRecord {}
}
