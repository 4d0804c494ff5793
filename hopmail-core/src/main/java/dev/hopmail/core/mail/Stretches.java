package dev.hopmail.core.mail;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.store.SpillFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of a queue that is not in the arena, oldest first. Its runs are spilled, or held in the heap until they can be. */
final class Stretches {
    private final Spiller spiller;
    /** Whether an agent counts these entries in its footprint. */
    private final boolean ofAgent;

    private final List<Stretch> list = new ArrayList<>(2);
    /** Those before it have been dropped. */
    private int head;

    private int size;
    private int notices;
    private int runs;
    private long bytes;
    private long footprint;
    private long returnedFootprint;
    private long heldBytes;

    Stretches(Spiller spiller, boolean ofAgent) {
        this.spiller = spiller;
        this.ofAgent = ofAgent;
    }

    /** The first of those numbers that passes, or {@code until}. All after one that passes must pass too. */
    static int first(int from, int until, IntPredicate passes) {
        int low = from;
        for (int high = until; low < high; ) {
            int middle = (low + high) >>> 1;
            if (passes.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private List<Stretch> all() {
        return list.subList(head, list.size());
    }

    private void add(Stretch stretch) {
        stretch.place = size == 0 ? 0 : list.get(head).place + size;
        list.add(stretch);
        count(stretch, 1);
    }

    private void count(Stretch stretch, int sign) {
        long held = stretch.held == null ? 0 : (long) sign * stretch.held.bytes.length;
        // It takes about as much itself, while it has any.
        spiller.indexBytes -= size > 0 ? Stretch.FOOTPRINT : 0;
        size += sign * stretch.size();
        notices += sign * stretch.notices;
        runs += stretch.held == null ? sign : 0;
        bytes += (long) sign * stretch.bytes;
        footprint += (long) sign * stretch.footprint;
        returnedFootprint += (long) sign * stretch.returnedFootprint;
        heldBytes += held;
        if (stretch.held != null) {
            spiller.countHolder(stretch.held, sign);
        }
        spiller.indexBytes += (long) sign * Stretch.FOOTPRINT + (size > 0 ? Stretch.FOOTPRINT : 0);
        spiller.lettersOut += ofAgent ? (long) sign * stretch.footprint : 0;
    }

    private Stretch pinned(Stretch stretch) {
        if (stretch.held == null) {
            spiller.file.pin(stretch.run);
        }
        return stretch;
    }

    private void free(Stretch stretch) {
        if (stretch.held == null) {
            spiller.free(stretch.run);
        }
    }

    /** Takes out those from that place in the list on. The caller holds their runs. */
    private List<Stretch> cut(int from) {
        List<Stretch> taken = new ArrayList<>(list.subList(from, list.size()));
        list.subList(from, list.size()).clear();
        taken.forEach(stretch -> count(stretch, -1));
        return taken;
    }

    /** Adds copies of those entries, which stay in the heap for now. */
    void hold(Stream<StoredEntry> entries) {
        Out blocks = spiller.blocks();
        entries.forEachOrdered(entry -> {
            while (!spiller.gather(entry, blocks)) {
                hold(Run.take(blocks));
            }
        });
        if (blocks.size() > 0) {
            hold(Run.take(blocks));
        }
    }

    void hold(Run run) {
        Stretch stretch = new Stretch(run, 0, run.size());
        stretch.held = run;
        add(stretch);
    }

    /**
     * Adds a run's entries if the disk takes them, and says whether it did. A queue that grows slowly spills a few at a time, so a short
     * last run is written again with them, which keeps its index small.
     */
    boolean spill(Run more) {
        int from = list.size();
        long length = more.bytes.length;
        while (from > head && joins(list.get(from - 1), length)) {
            length += spiller.file.length(list.get(--from).run);
        }
        Run run = more;
        if (from < list.size()) {
            Out blocks = new Out((int) length);
            list.subList(from, list.size()).stream().flatMap(this::entriesOf).forEach(entry -> entry.copyTo(blocks));
            blocks.writeRaw(more.bytes, 0, more.bytes.length);
            run = Run.take(blocks);
        }
        Stretch stretch = new Stretch(run, 0, run.size());
        stretch.run = spiller.write(run.bytes);
        if (stretch.run == SpillFile.NONE) {
            return false;
        }
        cut(from).forEach(this::free);
        add(stretch);
        return true;
    }

    /** Each time that an entry is written again, its run grows by half or more. */
    private boolean joins(Stretch last, long moreBytes) {
        return last.held == null
                && spiller.file.length(last.run) <= Math.min(2 * moreBytes, spiller.runBytes - moreBytes);
    }

    /** Tries to spill one run that is held. Says whether there was one. */
    boolean spillHeld() {
        for (int at = list.size() - 1; heldBytes > 0; at--) {
            Stretch stretch = list.get(at);
            Run held = stretch.held;
            if (held != null) {
                count(stretch, -1);
                stretch.run = spiller.write(held.bytes);
                stretch.held = stretch.run == SpillFile.NONE ? held : null;
                count(stretch, 1);
                return true;
            }
        }
        return false;
    }

    private Run read(Stretch stretch) {
        return stretch.held != null ? stretch.held : spiller.read(stretch.run);
    }

    private int start(Stretch stretch) {
        return (int) (stretch.place - list.get(head).place);
    }

    /** The place in the list of the stretch with that entry. */
    private int placeOf(int index) {
        return Objects.checkIndex(index, size) < list.get(head).size()
                ? head
                : first(head, list.size(), at -> start(list.get(at)) > index) - 1;
    }

    StoredEntry entry(int index) {
        int at = placeOf(index);
        Stretch stretch = list.get(at);
        int inRun = stretch.from + index - start(stretch);
        if (inRun == 0 && at + 1 < list.size() && list.get(at + 1).held == null && !spiller.wasJustRead(stretch.run)) {
            spiller.file.readAhead(list.get(at + 1).run);
        }
        return read(stretch).entry(inRun);
    }

    long seq(int index) {
        Stretch stretch = list.get(placeOf(index));
        if (index == start(stretch)) {
            return stretch.firstSeq;
        }
        return index == start(stretch) + stretch.size() - 1
                ? stretch.lastSeq
                : entry(index).seq();
    }

    /** How many entries lie in its first run. */
    int sizeOfFirst() {
        return list.get(head).size();
    }

    long oldestMicros() {
        return list.get(head).firstMicros;
    }

    /** Where numbers rise: the position of the first entry with a higher one, or the size. */
    int indexAfter(long seq) {
        int at = first(head, list.size(), each -> list.get(each).lastSeq > seq);
        if (at == list.size()) {
            return size;
        }
        Stretch stretch = list.get(at);
        if (stretch.firstSeq >= seq) {
            return start(stretch) + (stretch.firstSeq == seq ? 1 : 0);
        }
        Run run = read(stretch);
        return start(stretch)
                + first(stretch.from, stretch.until, each -> run.entry(each).seq() > seq)
                - stretch.from;
    }

    /** The position of the first entry that is wanted, or -1. It must have one of those marks. */
    int find(long marks, Predicate<StoredEntry> wanted) {
        for (int at = head; at < list.size(); at++) {
            Stretch stretch = list.get(at);
            for (int i = 0; (stretch.marks & marks) != 0 && i < stretch.size(); i++) {
                if (wanted.test(entry(start(stretch) + i))) {
                    return start(stretch) + i;
                }
            }
        }
        return -1;
    }

    /** At least those that have one of those marks. Each run is read as the stream reaches it. */
    Stream<StoredEntry> entries(long marks) {
        return all().stream().filter(stretch -> (stretch.marks & marks) != 0).flatMap(this::entriesOf);
    }

    private Stream<StoredEntry> entriesOf(Stretch stretch) {
        return IntStream.range(stretch.from, stretch.until).mapToObj(read(stretch)::entry);
    }

    void dropFirst(int count) {
        int left = count;
        while (left > 0 && left >= list.get(head).size()) {
            Stretch whole = list.get(head++);
            left -= whole.size();
            count(whole, -1);
            free(whole);
            whole.held = null;
        }
        if (left > 0) {
            Stretch part = list.get(head);
            Run run = read(part);
            count(part, -1);
            part.dropFirst(run, left);
            count(part, 1);
        }
        if (head > list.size() / 4) {
            list.subList(0, head).clear();
            head = 0;
        }
    }

    /** Keeps the entries before that position, and gives the rest. */
    Stretches splitAt(int index) {
        Stretches rest = new Stretches(spiller, ofAgent);
        if (index < size) {
            int at = placeOf(index);
            Stretch split = list.get(at);
            int inRun = split.from + index - start(split);
            List<Stretch> moved = cut(at);
            if (inRun > split.from) {
                add(pinned(part(split, split.from, inRun)));
                moved.set(0, part(split, inRun, split.until));
            }
            moved.forEach(rest::add);
        }
        return rest;
    }

    private Stretch part(Stretch whole, int from, int until) {
        Stretch part = new Stretch(read(whole), from, until);
        part.run = whole.run;
        part.held = whole.held;
        return part;
    }

    /** Drops all but the entries that are wanted. Those must have one of those marks. */
    void retain(long marks, Predicate<StoredEntry> wanted) {
        Out blocks = new Out(0);
        for (Stretch stretch : cut(head)) {
            if ((stretch.marks & marks) != 0) {
                entriesOf(stretch).filter(wanted).forEach(entry -> entry.copyTo(blocks));
            }
            free(stretch);
            Run kept = Run.take(blocks);
            if (kept.bytes.length > 0 && !spill(kept)) {
                hold(kept);
            }
        }
    }

    /** Takes out its notices, and gives them. It reads only the runs that have one. */
    Stretches takeNotices() {
        Stretches taken = new Stretches(spiller, ofAgent);
        for (Stretch stretch : cut(head)) {
            if (stretch.notices == 0) {
                add(stretch);
            } else {
                addCopies(stretch, StoredEntry::isLetter);
                taken.addCopies(stretch, entry -> !entry.isLetter());
                free(stretch);
            }
        }
        return taken;
    }

    /** What was spilled is spilled again. */
    private void addCopies(Stretch stretch, Predicate<StoredEntry> wanted) {
        Out blocks = new Out(0);
        entriesOf(stretch).filter(wanted).forEach(entry -> entry.copyTo(blocks));
        Run run = Run.take(blocks);
        if (run.bytes.length > 0 && (stretch.held != null || !spill(run))) {
            hold(run);
        }
    }

    /** Adds all of another's entries, and leaves it empty. */
    void takeAll(Stretches other) {
        other.cut(other.head).forEach(this::add);
    }

    /** Adds all of another's entries, whose runs they then share. */
    void share(Stretches other) {
        other.all().forEach(stretch -> add(pinned(new Stretch(stretch))));
    }

    /** Takes out the runs at its end that are held, and gives their entries. They stay if the disk has refused many. */
    Stream<StoredEntry> takeHeldEnd() {
        boolean stay = spiller.refused() && heldBytes >= Spiller.HOLD_BYTES;
        int from = list.size();
        while (!stay && from > head && list.get(from - 1).held != null) {
            from--;
        }
        return cut(from).stream().flatMap(this::entriesOf);
    }

    int size() {
        return size;
    }

    int notices() {
        return notices;
    }

    long bytes() {
        return bytes;
    }

    long footprint() {
        return footprint;
    }

    long returnedFootprint() {
        return returnedFootprint;
    }

    long heldBytes() {
        return heldBytes;
    }

    /** Its part of {@link SpillFile#holders}. */
    long runs() {
        return runs;
    }
}
