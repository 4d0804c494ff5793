package dev.hopmail.core.host;

import dev.hopmail.core.host.CommandStore.Sent;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Moment;
import dev.hopmail.core.lock.Target;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest commands that a host has sent to each device, for each era apart: a later era's must not push out those that
 * a restore of an older backup would have to find.
 */
final class CommandHistory {
    static final int MOST_LINES = 16_384;

    private record Key(long era, Target target) {}

    private final String host;
    /** The one that was last written to comes last. */
    private final SequencedMap<Key, List<Sent>> latest = new LinkedHashMap<>();

    private int lines;
    private @Nullable Moment since;

    CommandHistory(String host) {
        this.host = host;
    }

    /** It has the latest commands of every device that was sent any after this. Null if it vouches for nothing. */
    @Nullable
    Moment since() {
        return since;
    }

    void beginAt(Moment moment) {
        since = since == null ? moment : since.orLater(moment);
    }

    int lines() {
        return lines;
    }

    /** Says whether that is news, which another attempt under the same cut number is not. */
    boolean add(Sent sent) {
        Key key = new Key(sent.moment().era(), sent.command().target(host));
        List<Sent> ofDevice = Objects.requireNonNullElseGet(latest.remove(key), ArrayList::new);
        latest.put(key, ofDevice);
        int lowest = 0;
        for (int i = 0; i < ofDevice.size(); i++) {
            Sent earlier = ofDevice.get(i);
            if (earlier.command().micros() == sent.command().micros() && earlier.command().id().equals(sent.command().id())) {
                boolean later = sent.moment().cut() > earlier.moment().cut();
                ofDevice.set(i, later ? sent : earlier);
                return later;
            }
            lowest = earlier.moment().cut() < ofDevice.get(lowest).moment().cut() ? i : lowest;
        }
        if (ofDevice.size() == Lock.NOTES) {
            // Not simply the first, since a host that has changed districts may hear a lower number than before.
            ofDevice.remove(lowest);
            lines--;
        }
        ofDevice.add(sent);
        lines++;
        while (lines > MOST_LINES) {
            shed();
        }
        return true;
    }

    /** Forgets the device that has been idle longest. */
    private void shed() {
        List<Sent> oldest = latest.pollFirstEntry().getValue();
        lines -= oldest.size();
        if (since != null) {
            oldest.forEach(sent -> beginAt(sent.moment()));
        }
    }

    boolean knowsOtherEraThan(long era) {
        return (since != null && since.era() != era) || latest.keySet().stream().anyMatch(key -> key.era() != era);
    }

    Stream<Sent> all() {
        return latest.values().stream().flatMap(List::stream);
    }

    /** The commands for that target that the cluster has forgotten, whether or not they have been counted. */
    List<CommandNote> lost(Target target, Clearance clearance) {
        return all().filter(sent -> sent.moment().era() != clearance.era()
                        && sent.command().target(host).equals(target))
                .filter(sent -> sent.moment().lostTo(clearance.ancestry(), 0))
                .map(Sent::command)
                .toList();
    }

    /** What it has to report to a roster that last judged it as that says. */
    Losses losses(Clearance clearance) {
        Map<Target, Lock> locks = new LinkedHashMap<>();
        latest.forEach((key, ofDevice) -> {
            List<CommandNote> lost = ofDevice.stream()
                    .filter(sent -> key.era() != clearance.era()
                            && sent.moment().lostTo(clearance.ancestry(), clearance.judgedIn()))
                    .map(Sent::command)
                    .toList();
            if (!lost.isEmpty()) {
                locks.merge(
                        key.target(), Lock.of(key.target(), lost.size() < Lock.NOTES, lost.size(), lost), Lock::and);
            }
        });
        Moment start = Objects.requireNonNull(since);
        if (locks.size() > Losses.MOST) {
            long count = locks.values().stream().mapToLong(Lock::lostCount).sum();
            return new Losses(start, List.of(Lock.of(Target.wholeHost(host), false, count, List.of())));
        }
        int each = Losses.MOST / Math.max(1, locks.size());
        return new Losses(
                start,
                locks.values().stream()
                        .map(lock -> Lock.of(
                                lock.target(),
                                lock.lostKnown(),
                                lock.lostCount(),
                                lock.lost().reversed().stream()
                                        .limit(each)
                                        .toList()
                                        .reversed()))
                        .toList());
    }
}
