package dev.hopmail.core.source;

import dev.hopmail.core.node.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells new records from old ones in one call of a source, and keeps the progress that saving them makes. */
public final class Deduplicator {
    /** An agent's marks. */
    public interface Marks {
        @Nullable
        SourceMark of(String source);

        /** By name, those whose names are that {@linkplain DeviceNames#withoutHost without their hosts}. */
        Map<String, SourceMark> atAnyHost(String rest);
    }

    private final String source;
    private final Declaration declared;
    private final Epoch epoch;
    private final Marks marks;
    private final List<Floor> floors = new ArrayList<>(0);
    private final List<Gap> gaps = new ArrayList<>(0);
    private Progress progress;
    private EpochMark own;
    private boolean changed;

    public Deduplicator(String source, Declaration declared, Marks marks) {
        this.source = source;
        this.declared = declared;
        this.epoch = declared.epoch();
        this.marks = marks;
        progress = progressOf(source);
        own = Objects.requireNonNullElseGet(progress.of(epoch), () -> EpochMark.empty(epoch));
        String former = declared.formerName();
        if (epoch.isBoot()) {
            // Before epochs, a source gave each boot a name of its own.
            Progress named = progressOf(source + "/" + epoch.boot());
            inherit(named.standsAlone() ? Progress.NONE : named);
            inheritFromHosts(former.isEmpty() ? "" : former + "/" + epoch.boot(), true);
            floors.add(new Floor(progress));
        }
        inheritFromHosts(former, epoch.isOnly());
    }

    private Progress progressOf(String name) {
        SourceMark mark = marks.of(name);
        return mark == null ? Progress.NONE : mark.current();
    }

    /** Goes on from the mark that this very epoch had under another name. */
    private void inherit(Progress earlier) {
        EpochMark mark = earlier.of(Epoch.ONLY);
        if (mark != null && own.isEmpty() && progress.forgottenMicros() == SourceLetter.NO_TIME) {
            own = mark.as(epoch);
        }
        floors.add(new Floor(earlier));
    }

    private void inheritFromHosts(String former, boolean sameEpoch) {
        if (former.isEmpty()) {
            return;
        }
        marks.atAnyHost(DeviceNames.withoutHost(former)).forEach((name, mark) -> {
            if (sameEpoch && name.equals(former)) {
                inherit(mark.current());
            } else {
                floors.add(new Floor(mark.current()));
            }
        });
    }

    /** The last position that was saved in the call's epoch, or {@link SourceMark#NONE}. */
    public long last() {
        return own.last();
    }

    /** What has become of a letter that can no longer be saved, or null for a new one. */
    public @Nullable Fate judge(SourceLetter letter) {
        if (progress.mayHaveForgotten(letter)) {
            return Fate.DOUBTFUL;
        }
        Fate here = letter.position() <= own.last() ? own.ofRepeat(letter) : null;
        if (here != null && here != Fate.REUSED) {
            retellJump(letter.position());
            return here;
        }
        Fate earlier = epoch.isOfLog() ? judgeInLog(letter) : judgeByFloors(letter);
        if (here == Fate.REUSED && (earlier == null || earlier == Fate.REUSED)) {
            noteReuse(letter);
        }
        return earlier == null ? here : earlier;
    }

    /** The answer that first told of it may have been lost. */
    private void retellJump(long position) {
        long missed = progress.gaps().stream()
                .filter(gap -> gap.position() == position && gap.epoch().equals(epoch))
                .mapToLong(Gap::missed)
                .findFirst()
                .orElseGet(() -> !declared.counts()
                        ? 0
                        : position == own.first()
                                ? missedAtStart(position, progress.before(own))
                                : own.omissions().justBelow(position));
        if (missed > 0) {
            gaps.add(new Gap(epoch, position, missed));
        }
    }

    private @Nullable Fate judgeByFloors(SourceLetter letter) {
        Fate found = null;
        for (Floor floor : floors) {
            Fate fate = floor.judge(letter);
            found = fate == null || found == Fate.DUPLICATE ? found : fate;
        }
        return found;
    }

    private @Nullable Fate judgeInLog(SourceLetter letter) {
        boolean followsNew = (!own.isEmpty() && letter.position() >= own.first())
                || progress.epochs().stream().anyMatch(mark -> mark.epoch().precedes(epoch));
        Fate fate = new Floor(progress).judgeInLog(letter, followsNew);
        if (fate == null) {
            fate = judgeByFloors(letter);
        }
        if ((fate == null || fate == Fate.REUSED)
                && epoch.precedes(progress.latest().epoch())) {
            return epoch.number() <= progress.droppedThrough() ? Fate.DOUBTFUL : Fate.REUSED;
        }
        return fate;
    }

    private void noteReuse(SourceLetter letter) {
        boolean restarted =
                own.isContradictedBy(letter) || (!epoch.isOfLog() && own.isUnexplainedAmongFirst(letter.position()));
        if (restarted && !own.reused()) {
            own = own.afterReuse();
            changed = true;
        }
    }

    /**
     * Why the call may save nothing, or null. Two readers that number one source in different ways would each save the same
     * record, and so would a late copy from before the source declared its epochs.
     */
    public @Nullable String conflict() {
        Epoch latest = progress.latest().epoch();
        if (!latest.isOnly() && (latest.isBoot() != epoch.isBoot() || latest.isOfLog() != epoch.isOfLog())) {
            return source + " has declared " + latest.text() + ", so each new record must give its "
                    + (latest.isBoot() ? "boot" : "epoch");
        }
        boolean mayBeBoot = epoch.isOnly() && !progress.standsAlone();
        for (int slash = source.indexOf('/'); mayBeBoot && slash > 0; slash = source.indexOf('/', slash + 1)) {
            String parent = source.substring(0, slash);
            Epoch boot = new Epoch(source.substring(slash + 1), Epoch.ONLY.number());
            SourceMark mark = marks.of(parent);
            if (boot.isBoot()
                    && mark != null
                    && mark.progress() != null
                    && !mark.progress().standsAlone()
                    && mark.progress().of(boot) != null) {
                return source + " now goes on as " + boot.text() + " of " + parent + "; send its records so";
            }
        }
        return null;
    }

    /** Whether saving would begin an epoch that the source has no mark of. */
    public boolean beginsEpoch() {
        return !changed && progress.of(epoch) == null;
    }

    public int epochs() {
        return progress.epochs().size();
    }

    /** Makes room for one more epoch of a log. */
    public void dropOldestEpoch() {
        progress = progress.withoutOldestOfLog();
    }

    /** For a letter that {@link #judge} has found new. Gives whether it is to be delivered. */
    public boolean saved(SourceLetter letter, long era) {
        Invariant.check(!epoch.precedes(progress.latest().epoch()), "a log's epoch only rises");
        long missed = declared.counts() ? missedBefore(letter.position()) : 0;
        if (missed > 0) {
            gaps.add(new Gap(epoch, letter.position(), missed));
            progress = progress.with(gaps.getLast());
        }
        own = own.with(letter, era, missed > 0);
        changed = true;
        return missed > 0 || !declared.onlyAfterJump() || declared.life() == SpoolLife.DOUBTED;
    }

    private long missedBefore(long position) {
        return own.isEmpty() ? missedAtStart(position, progress.latest()) : position - own.last() - 1;
    }

    /** Before an epoch's first record. An agent may join a counter anywhere, so its first record from the source is no jump. */
    private long missedAtStart(long position, EpochMark previous) {
        if (epoch.isBoot()) {
            return previous.epoch().isBoot() ? position - declared.countsFrom() : 0;
        }
        return previous.isEmpty() ? 0 : position - previous.last() - 1;
    }

    /** The jumps just before the letters that were saved or were duplicates. */
    public List<Gap> gaps() {
        return List.copyOf(gaps);
    }

    /** The source's mark from now on, or null if it stays as it is. */
    public @Nullable SourceMark mark() {
        return changed ? SourceMark.of(progress.with(own)) : null;
    }
}
