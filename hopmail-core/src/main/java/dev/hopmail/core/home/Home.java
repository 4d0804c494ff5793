package dev.hopmail.core.home;

import dev.hopmail.client.Location;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.feed.FeedRequest;
import dev.hopmail.core.feed.Feeds;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.EntryHeader;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.RecordLayout;
import dev.hopmail.core.group.Service;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.Outbound;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Desk;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.route.RouteFrame;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A home's replicated state: each of its names' latest reported location, their history, and the new agents on their way to depots. */
public final class Home implements Service<HomeRecord> {
    private final GroupContext<HomeRecord> context;
    private final Names names;
    private final Feeds feeds;
    private final Chronicle chronicle;
    private final Map<Integer, LogPosition> heard = new TreeMap<>();
    private final MapCheck mapCheck;
    private Outbound outbound = new Outbound();
    /** At least the number of all mail that was recalled from names that did not exist. */
    private long floor;

    private @Nullable HomeLeader leader;

    public Home(GroupContext<HomeRecord> context) {
        this.context = context;
        this.names = new Names(context.env().spill());
        this.feeds = new Feeds(context.env().spill());
        this.chronicle = new Chronicle(names, feeds);
        this.mapCheck = new MapCheck(context);
    }

    @Override
    public RecordLayout<HomeRecord> layout() {
        return RecordLayout.declaredBy(HomeRecord.class);
    }

    @Override
    public void beginEntry(EntryHeader header) {
        chronicle.beginEntry(header);
    }

    @Override
    public void apply(HomeRecord record, long micros) {
        switch (record) {
            case HomeRecord.Create create -> create(create);
            case HomeRecord.Moved(int reporter, RouteFrame.Report(String agent, Location location)) ->
                update(
                        reporter,
                        agent,
                        name -> name.location().incarnation() < location.incarnation() ? name.at(location) : name);
            case HomeRecord.Ended(int reporter, RouteFrame.Retired(String agent, List<LastLane> lanes)) ->
                update(reporter, agent, name -> {
                    chronicle.retired(name);
                    return name.retiredWith(lanes);
                });
            case HomeRecord.CloseHistory(String agent) -> chronicle.close(agent);
            case HomeRecord.Landed(Parcel.Id id) -> outbound.landed(id);
            case HomeRecord.RaiseFloor raise -> floor = Math.max(floor, raise.floor());
            case HomeRecord.Heard news -> LogPosition.raise(heard, news.positions());
            case HomeRecord.Restore _ -> {}
            case HomeRecord.Append(Body.Mail mail) -> {
                chronicle.append(mail);
                if (leader != null) {
                    leader.feeds().answer(mail);
                }
            }
            case HomeRecord.Keep(FeedRequest.Keep order) ->
                feeds.of(order.feed()).keep(order);
            case HomeRecord.Deny deny -> names.deny(deny.denied());
        }
    }

    private void create(HomeRecord.Create create) {
        Newborn newborn = create.newborn();
        if (names.isTaken(newborn.name())
                || names.isDenied(new HomeItem.Denied(newborn.name(), newborn.creator(), create.token()))) {
            return;
        }
        Location location = new Location(newborn.host(), create.depot(), 1);
        names.put(new HomeItem.Name(newborn.name(), location, newborn.creator(), create.token()));
        chronicle.created(newborn);
        Parcel parcel = outbound.put(create.depot(), newborn.withFloor(floor));
        if (leader != null) {
            leader.created(parcel);
        }
    }

    private void update(int reporter, String agent, Function<HomeItem.Name, HomeItem.Name> change) {
        HomeItem.Name name = names.get(agent);
        if (name != null && !name.retired()) {
            name = change.apply(name);
            names.put(name);
        }
        if (leader != null && name != null) {
            leader.recorded(reporter, name);
        }
    }

    @Override
    public Iterator<byte[]> snapshot(int stepBytes) {
        List<HomeItem> items = new ArrayList<>();
        items.add(new HomeItem.Floor(floor));
        items.add(new HomeItem.Heard(new TreeMap<>(heard)));
        items.add(new HomeItem.Issued(outbound.issued()));
        outbound.parcels().forEach(parcel -> items.add(new HomeItem.Shipping(parcel)));
        feeds.heads().forEach(head -> items.add(new HomeItem.FeedHead(head)));
        return new Chunks<>(
                HomeItem.class,
                stepBytes,
                names.snapshot(List.of(items.iterator(), feeds.snapshot(HomeItem.FeedRecords::new))));
    }

    @Override
    public void clear() {
        names.clear();
        feeds.clear();
        heard.clear();
        floor = 0;
        outbound = new Outbound();
    }

    @Override
    public void restore(byte[] chunk) {
        Chunks.unpack(HomeItem.class, chunk, item -> {
            switch (item) {
                case HomeItem.Name name -> names.put(name);
                case HomeItem.Floor raised -> floor = raised.floor();
                case HomeItem.Denied refusal -> names.deny(refusal);
                case HomeItem.Heard kept -> heard.putAll(kept.positions());
                case HomeItem.Restore _ -> {}
                case HomeItem.FeedHead kept -> feeds.restore(kept.head());
                case HomeItem.FeedRecords kept -> feeds.restore(kept.page());
                case HomeItem.FeedsFork fork -> feeds.fork(fork.era());
                case HomeItem.Issued issued -> outbound.restore(issued.numbers());
                case HomeItem.Shipping shipping -> outbound.restore(shipping.parcel());
            }
        });
    }

    @Override
    public void lead() {
        leader = new HomeLeader(
                context, names, outbound, () -> floor, mapCheck, new FeedDesk(context, chronicle, feeds));
    }

    @Override
    public void follow() {
        leader = null;
        mapCheck.forget();
    }

    @Override
    public void call(Link link, long id, Identity caller, Request request) {
        Objects.requireNonNull(leader).call(link, id, caller, request);
    }

    @Override
    public void receive(Link link, Frame frame) {
        if (mapCheck.takes(link, frame)) {
            return;
        }
        if (leader != null && link.peer().role() == Identity.Role.SERVER) {
            leader.receive(link.peerGroup(), frame);
        } else if (link.peer().role() == Identity.Role.SERVER) {
            Desk.refuseIfHalted(context, frame);
        }
    }

    @Override
    public void closed(Link link) {
        mapCheck.closed(link);
        if (leader != null) {
            leader.closed(link);
        }
    }

    @Override
    public void tick() {
        names.tidy();
        feeds.tidy();
        if (leader != null) {
            leader.tick();
            mapCheck.tick();
        }
    }

    @Override
    public long issuedTo(int group) {
        return outbound.issuedTo(group);
    }

    @Override
    public void leaderChanged(int group) {
        Objects.requireNonNull(leader).leaderChanged(group);
    }

    @Override
    public long footprint() {
        return names.footprint() + feeds.footprint() + outbound.footprint();
    }

    @Override
    public long spilledBytes() {
        return names.spilledBytes() + feeds.spilledBytes();
    }

    @Override
    public long agents() {
        return names.size();
    }
}
