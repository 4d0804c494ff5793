package dev.hopmail.core.mail;

import dev.hopmail.api.Payload;
import dev.hopmail.core.mail.OutsideLane.Slot;
import dev.hopmail.core.mail.OutsideLane.Stage;
import dev.hopmail.core.store.Bytes;
import dev.hopmail.core.store.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An outside lane's slots without their replies, in pages. A lane has a slot for each of its messages that waits, so the pages of a
 * long one spill too.
 *
 * <pre>slot = entry (8), digest (8), stage (1), canonical (1)</pre>
 */
final class Slots {
    private static final int DIGEST = 8;
    private static final int STAGE = 16;
    private static final int CANONICAL = 17;
    private static final int SLOT_BYTES = 18;
    private static final Stage[] STAGES = Stage.values();
    private static final byte[] NO_BYTES = {};

    private static final class Page {
        final long firstEntry;
        /** Empty while it is spilled. */
        byte[] bytes = NO_BYTES;

        int run = SpillFile.NONE;

        Page(long firstEntry) {
            this.firstEntry = firstEntry;
        }
    }

    private final Spiller spiller;
    private final int perPage;
    private final List<Page> pages = new ArrayList<>(1);
    /** Of the first page's slots. */
    private int dropped;

    private int size;
    private int spilledPages;
    private long lastEnded = -1;

    Slots(Spiller spiller) {
        this.spiller = spiller;
        this.perPage = Math.max(1, spiller.runBytes / 4 / SLOT_BYTES);
    }

    /** One that shares what is spilled. */
    Slots copy() {
        Slots copy = new Slots(spiller);
        for (Page page : pages) {
            Page same = new Page(page.firstEntry);
            same.bytes = page.bytes.clone();
            same.run = page.run;
            if (page.run != SpillFile.NONE) {
                spiller.file.pin(page.run);
            }
            copy.pages.add(same);
        }
        copy.dropped = dropped;
        copy.size = size;
        copy.spilledPages = spilledPages;
        copy.lastEnded = lastEnded;
        return copy;
    }

    void add(long entry, long digest, Stage stage, boolean canonical) {
        int at = offset(size);
        if (at == 0) {
            pages.add(new Page(entry));
        }
        Page page = pages.getLast();
        if (at == page.bytes.length) {
            page.bytes = Arrays.copyOf(page.bytes, Math.min(2 * at + SLOT_BYTES, perPage * SLOT_BYTES));
        }
        Bytes.putLong(page.bytes, at, entry);
        Bytes.putLong(page.bytes, at + DIGEST, digest);
        page.bytes[at + CANONICAL] = (byte) (canonical ? 1 : 0);
        setStage(size++, stage);
    }

    private int offset(int index) {
        return (dropped + index) % perPage * SLOT_BYTES;
    }

    private Page page(int index) {
        return pages.get((dropped + Objects.checkIndex(index, size)) / perPage);
    }

    private byte[] read(Page page) {
        return page.run == SpillFile.NONE ? page.bytes : spiller.read(page.run).bytes;
    }

    long entry(int index) {
        return Bytes.longAt(read(page(index)), offset(index));
    }

    Stage stage(int index) {
        return STAGES[read(page(index))[offset(index) + STAGE]];
    }

    Slot get(int index, @Nullable Payload reply) {
        byte[] bytes = read(page(index));
        int at = offset(index);
        return new Slot(
                Bytes.longAt(bytes, at),
                Bytes.longAt(bytes, at + DIGEST),
                STAGES[bytes[at + STAGE]],
                reply,
                bytes[at + CANONICAL] != 0);
    }

    @SuppressWarnings("EnumOrdinal") // Only this process reads it back.
    void setStage(int index, Stage stage) {
        Page page = page(index);
        load(page);
        page.bytes[offset(index) + STAGE] = (byte) stage.ordinal();
        if (stage != Stage.WAITING) {
            lastEnded = Math.max(lastEnded, Bytes.longAt(page.bytes, offset(index)));
        }
    }

    /** Every slot with a later entry waits. Members may differ in it, so it only shortens searches. */
    long lastEnded() {
        return lastEnded;
    }

    /** What was spilled is spilled again, page by page. */
    void replaceStage(Stage before, Stage after) {
        for (int index = 0; index < size; ) {
            Page page = page(index);
            boolean wasSpilled = page.run != SpillFile.NONE;
            for (; index < size && page(index).equals(page); index++) {
                if (stage(index) == before) {
                    setStage(index, after);
                }
            }
            if (wasSpilled && page.run == SpillFile.NONE) {
                spill(page);
            }
        }
    }

    /** The position of that entry's slot, or -1. */
    int indexOf(long entry) {
        int end = Stretches.first(0, pages.size(), at -> pages.get(at).firstEntry > entry) * perPage - dropped;
        int until = Math.min(end, size);
        int index = Stretches.first(Math.max(0, end - perPage), until, at -> entry(at) >= entry);
        return index < until && entry(index) == entry ? index : -1;
    }

    void dropFirst(int count) {
        size -= count;
        dropped += count;
        if (size == 0 || dropped >= perPage) {
            List<Page> gone = size == 0 ? pages : pages.subList(0, dropped / perPage);
            gone.forEach(this::free);
            gone.clear();
            dropped = size == 0 ? 0 : dropped % perPage;
        }
    }

    /** Keeps only so many of its first slots. */
    void truncate(int kept) {
        if (kept == 0) {
            dropFirst(size);
            return;
        }
        List<Page> gone = pages.subList(Math.ceilDiv(dropped + kept, perPage), pages.size());
        gone.forEach(this::free);
        gone.clear();
        size = kept;
        load(pages.getLast());
    }

    private void load(Page page) {
        if (page.run != SpillFile.NONE) {
            page.bytes = read(page).clone();
            free(page);
        }
    }

    private void free(Page page) {
        if (page.run != SpillFile.NONE) {
            spiller.free(page.run);
            page.run = SpillFile.NONE;
            spilledPages--;
        }
    }

    /** As {@link Spillable#spillSome}. The first and the last page stay, since each new message looks at both. A lane whose mail does not wait has no other. */
    boolean spillSome() {
        for (int at = pages.size() - 2; at > 0 && spilledPages < pages.size() - 2; at--) {
            if (pages.get(at).run == SpillFile.NONE) {
                spill(pages.get(at));
                return true;
            }
        }
        return false;
    }

    private void spill(Page page) {
        page.run = spiller.write(page.bytes);
        if (page.run != SpillFile.NONE) {
            page.bytes = NO_BYTES;
            spilledPages++;
        }
    }

    int size() {
        return size;
    }

    /** How many take no heap, if one of each page stands for the page itself. */
    int spilledSlots() {
        return Math.max(0, spilledPages * (perPage - 1) - dropped);
    }

    /** Its part of {@link SpillFile#holders}. */
    int runs() {
        return spilledPages;
    }
}
