package dev.hopmail.core.host;

import dev.hopmail.core.host.CommandStore.Sent;
import dev.hopmail.core.lock.Claim;
import dev.hopmail.core.lock.Clearance;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Losses;
import dev.hopmail.core.lock.Moment;
import dev.hopmail.core.lock.Presence;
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
 *
 * <p>A process has one, which it hands to its host of each era. It vouches only for what that process has sent itself. The
 * lines that the disk had at its start merely add locks, since nothing can show that they are all.
 */
final class CommandHistory {
    static final int MOST_LINES = 16_384;

    private record Key(long era, Target target) {}

    /** {@code session} is the last in which this process sent it, or 0. */
    private record Entry(Sent sent, long session) {
        Moment moment() {
            return sent.moment();
        }

        CommandNote command() {
            return sent.command();
        }
    }

    private final String host;
    private final long token;
    /** The one that was last written to comes last. */
    private final SequencedMap<Key, List<Entry>> latest = new LinkedHashMap<>();

    private final Set<Long> eras = new TreeSet<>();
    private int lines;
    private long session;
    private long aloneSince;
    private long rewired;
    /** It has the latest commands of every device that this process sent any after this. */
    private @Nullable Moment since;

    private @Nullable Moment unwritten;
    private @Nullable Clearance clearance;
    private CommandStore.@Nullable Held held;

    /** {@code token} tells this process from every other that has had the host's name. */
    CommandHistory(String host, List<CommandStore.Line> stored, long token) {
        this.host = host;
        this.token = token;
        for (CommandStore.Line line : stored) {
            switch (line) {
                case Sent sent -> add(sent);
                case CommandStore.Cleared cleared -> clearance = cleared.clearance();
                case CommandStore.Held holds -> held = holds;
                case CommandStore.Since _ -> {}
            }
        }
    }

    /** Takes the depot's word that no command so far has had a later moment. */
    void reached(Moment moment) {
        since = Objects.requireNonNullElse(since, moment);
    }

    /** Numbers a session of which the roster is to be told. */
    void nextSession() {
        session++;
    }

    Claim claim(List<String> local) {
        return new Claim(token, session, aloneSince, local);
    }

    void heard(@Nullable Presence noted) {
        if (noted != null && noted.token() == token) {
            aloneSince = Math.max(aloneSince, noted.aloneSince());
        }
    }

    /**
     * Says whether that mark is news. If so, another host may have worked one of this host's devices. It counts a new session,
     * and vouches only to backups that know of that one.
     */
    boolean rewired(long mark) {
        if (mark == 0 || mark == rewired) {
            return false;
        }
        rewired = mark;
        aloneSince = ++session;
        return true;
    }

    /** The disk has refused a line of that moment. */
    void failedToWrite(Moment moment) {
        unwritten = unwritten == null ? moment : unwritten.orLater(moment);
    }

    /** The roster's latest word, of whatever era. */
    @Nullable
    Clearance clearance() {
        return clearance;
    }

    void keep(Clearance latest) {
        clearance = latest;
    }

    CommandStore.@Nullable Held held() {
        return held;
    }

    void keepHolds(CommandStore.@Nullable Held latest) {
        held = latest;
    }

    int lines() {
        return lines;
    }

    /** Says whether that is news, which another attempt under the same cut number is not. */
    boolean add(Sent sent) {
        Key key = new Key(sent.moment().era(), sent.command().target(host));
        List<Entry> ofDevice = Objects.requireNonNullElseGet(latest.remove(key), ArrayList::new);
        latest.put(key, ofDevice);
        eras.add(key.era());
        int lowest = 0;
        for (int i = 0; i < ofDevice.size(); i++) {
            Entry earlier = ofDevice.get(i);
            if (earlier.command().micros() == sent.command().micros()
                    && earlier.command().id().equals(sent.command().id())) {
                boolean later = sent.moment().cut() > earlier.moment().cut();
                ofDevice.set(i, new Entry(later ? sent : earlier.sent(), session));
                return later;
            }
            lowest = earlier.moment().cut() < ofDevice.get(lowest).moment().cut() ? i : lowest;
        }
        if (ofDevice.size() == Lock.NOTES) {
            // Not simply the first, since a host that has changed districts may hear a lower number than before.
            ofDevice.remove(lowest);
            lines--;
        }
        ofDevice.add(new Entry(sent, session));
        lines++;
        while (lines > MOST_LINES) {
            shed();
        }
        return true;
    }

    /** Forgets the device that has been idle longest. */
    private void shed() {
        List<Entry> oldest = latest.pollFirstEntry().getValue();
        lines -= oldest.size();
        if (since != null) {
            since = oldest.stream().map(Entry::moment).reduce(since, Moment::orLater);
        }
    }

    boolean knowsOtherEraThan(long era) {
        return eras.stream().anyMatch(other -> other != era);
    }

    Stream<Sent> all() {
        return latest.values().stream().flatMap(List::stream).map(Entry::sent);
    }

    /** Whether that very command was sent in an earlier era, and only at moments that the cluster remembers. */
    boolean sentBeforeTheCut(CommandNote command, Clearance clearance) {
        List<Moment> moments = earlier(command.target(host), clearance)
                .filter(sent -> sent.command().id().equals(command.id()))
                .map(Entry::moment)
                .toList();
        return !moments.isEmpty() && moments.stream().noneMatch(moment -> moment.lostTo(clearance.ancestry(), 0));
    }

    private Stream<Entry> earlier(Target target, Clearance clearance) {
        return eras.stream()
                .filter(era -> era != clearance.era())
                .flatMap(era -> latest.getOrDefault(new Key(era, target), List.of()).stream());
    }

    /** The commands for that target that the cluster has forgotten, whether or not they have been counted. */
    List<CommandNote> lost(Target target, Clearance clearance) {
        return earlier(target, clearance)
                .filter(sent -> sent.moment().lostTo(clearance.ancestry(), 0))
                .map(Entry::command)
                .toList();
    }

    /**
     * What it has to report to a roster that last judged it as that says. Cut numbers repeat on servers that were emptied or
     * put back, so they are compared only for the sessions that the backup knows of.
     */
    Losses losses(Clearance told, @Nullable Presence named) {
        long knownSessions = named != null && named.token() == token ? named.session() : 0;
        Map<Target, Lock> locks = new LinkedHashMap<>();
        latest.forEach((key, ofDevice) -> {
            List<CommandNote> lost = ofDevice.stream()
                    .filter(_ -> key.era() != told.era() && key.era() >= told.judgedIn())
                    .filter(sent ->
                            sent.session() > knownSessions || sent.moment().lostTo(told.ancestry(), told.judgedIn()))
                    .map(Entry::command)
                    .toList();
            if (!lost.isEmpty()) {
                locks.merge(
                        key.target(), Lock.of(key.target(), lost.size() < Lock.NOTES, lost.size(), lost), Lock::and);
            }
        });
        Moment start = Objects.requireNonNull(since);
        boolean diskFailed = unwritten != null
                && unwritten.era() != told.era()
                && unwritten.lostTo(told.ancestry(), told.judgedIn());
        if (locks.size() > Losses.MOST || diskFailed) {
            return new Losses(
                    start,
                    locks.values().stream().map(lock -> lock.widenedTo(host)).reduce(Lock::and).stream()
                            .toList());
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
