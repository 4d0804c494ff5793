package dev.hopmail.core.source;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Since;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far an agent has got in one source.
 *
 * @param epochs the one that was written last comes last, but {@link Epoch#ONLY} is always first
 * @param droppedThrough the highest of a log's epochs that is no longer kept, or -1
 * @param forgottenMicros the latest time of any record from before an operator had the source forgotten
 * @param missed how many positions its counter has jumped, in all
 * @param gaps the latest of those jumps, oldest first
 * @param standsAlone whether it is known not to be, and not to go on from, a source that had a name for each boot
 */
@Since(8)
public record Progress(
        List<EpochMark> epochs,
        long droppedThrough,
        long forgottenMicros,
        long missed,
        List<Gap> gaps,
        @Since(9) boolean standsAlone) {
    public static final Progress NONE = new Progress(List.of(), -1, SourceLetter.NO_TIME, 0, List.of(), false);

    private static final int DETAILED_EPOCHS = 2;
    private static final int MOST_GAPS = 16;
    private static final int GAP_BYTES = 96;

    @Nullable
    EpochMark of(Epoch epoch) {
        for (EpochMark mark : epoch.isOnly() ? epochs.subList(0, Math.min(1, epochs.size())) : epochs.reversed()) {
            if (mark.epoch().equals(epoch)) {
                return mark;
            }
        }
        return null;
    }

    public EpochMark latest() {
        return epochs.isEmpty() ? EpochMark.empty(Epoch.ONLY) : epochs.getLast();
    }

    /** Puts it last, if it has saved a record, and otherwise leaves it in its place. */
    Progress with(EpochMark mark) {
        List<EpochMark> next = new ArrayList<>(epochs);
        EpochMark before = of(mark.epoch());
        if (before != null && before.last() == mark.last()) {
            next.replaceAll(each -> each.epoch().equals(mark.epoch()) ? mark : each);
        } else {
            next.removeIf(each -> each.epoch().equals(mark.epoch()));
            next.add(mark.epoch().isOnly() ? 0 : next.size(), mark);
        }
        int aged = next.size() - 1 - DETAILED_EPOCHS;
        // Records from before the source named its epochs can be known only by their details.
        if (aged >= 0 && !next.get(aged).epoch().isOnly()) {
            next.set(aged, next.get(aged).withoutDetail());
        }
        dropOldestGaps(next);
        return new Progress(List.copyOf(next), droppedThrough, forgottenMicros, missed, gaps, standsAlone);
    }

    private static void dropOldestGaps(List<EpochMark> marks) {
        int excess = -Limits.SOURCE_GAPS;
        for (EpochMark mark : marks) {
            excess += mark.omissions().size();
        }
        for (int i = 0; excess > 0; i++) {
            int dropped = Math.min(excess, marks.get(i).omissions().size());
            if (dropped > 0) {
                marks.set(i, marks.get(i).withoutOldestGaps(dropped));
                excess -= dropped;
            }
        }
    }

    /** A log's lower epochs take no new record, so to drop one costs only the knowledge of what it had. */
    Progress withoutOldestOfLog() {
        List<EpochMark> next = new ArrayList<>(epochs);
        EpochMark dropped = next.remove(epochs.getFirst().epoch().isOnly() ? 1 : 0);
        return new Progress(List.copyOf(next), dropped.epoch().number(), forgottenMicros, missed, gaps, standsAlone);
    }

    Progress with(Gap gap) {
        List<Gap> next = new ArrayList<>(gaps.subList(gaps.size() == MOST_GAPS ? 1 : 0, gaps.size()));
        next.add(gap);
        long total = missed + Math.min(gap.missed(), Long.MAX_VALUE - missed);
        return new Progress(epochs, droppedThrough, forgottenMicros, total, List.copyOf(next), standsAlone);
    }

    public Progress standingAlone() {
        return new Progress(epochs, droppedThrough, forgottenMicros, missed, gaps, true);
    }

    /** The epoch that was last written before that one, or an empty one. */
    EpochMark before(EpochMark mark) {
        int at = epochs.indexOf(of(mark.epoch()));
        return at > 0 ? epochs.get(at - 1) : EpochMark.empty(Epoch.ONLY);
    }

    /** It takes any position, but only from a record that is later than all so far. Null if none had a time. */
    public @Nullable Progress forgotten() {
        long newest = epochs.stream().mapToLong(EpochMark::newestMicros).reduce(forgottenMicros, Math::max);
        return newest == SourceLetter.NO_TIME ? null : new Progress(List.of(), -1, newest, missed, gaps, standsAlone);
    }

    boolean mayHaveForgotten(SourceLetter letter) {
        return forgottenMicros != SourceLetter.NO_TIME && letter.micros() <= forgottenMicros;
    }

    long bytes() {
        long bytes = 0;
        for (EpochMark mark : epochs) {
            bytes += mark.bytes();
        }
        for (Gap gap : gaps) {
            bytes += GAP_BYTES + 3L * gap.epoch().boot().length();
        }
        return bytes;
    }
}
