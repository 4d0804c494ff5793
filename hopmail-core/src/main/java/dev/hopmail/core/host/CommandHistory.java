package dev.hopmail.core.host;

import dev.hopmail.core.host.CommandStore.Sent;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Moment;
import dev.hopmail.core.lock.Target;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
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

    private final Set<Long> eras = new TreeSet<>();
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
        eras.add(key.era());
        int lowest = 0;
        for (int i = 0; i < ofDevice.size(); i++) {
            Sent earlier = ofDevice.get(i);
            if (earlier.command().micros() == sent.command().micros()
                    && earlier.command().id().equals(sent.command().id())) {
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
        return (since != null && since.era() != era) || eras.stream().anyMatch(other -> other != era);
    }

    Stream<Sent> all() {
        return latest.values().stream().flatMap(List::stream);
    }

    /** Whether that very command was sent in an earlier era, and only at moments that the cluster remembers. */
    boolean sentBeforeTheCut(CommandNote command, Clearance clearance) {
        List<Moment> moments = earlier(command.target(host), clearance)
                .filter(sent -> sent.command().id().equals(command.id()))
                .map(Sent::moment)
                .toList();
        return !moments.isEmpty() && moments.stream().noneMatch(moment -> moment.lostTo(clearance.ancestry(), 0));
    }

    private Stream<Sent> earlier(Target target, Clearance clearance) {
        return eras.stream()
                .filter(era -> era != clearance.era())
                .flatMap(era -> latest.getOrDefault(new Key(era, target), List.of()).stream());
    }

    /** The commands for that target that the cluster has forgotten, whether or not they have been counted. */
    List<CommandNote> lost(Target target, Clearance clearance) {
        return earlier(target, clearance)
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
