package dev.hopmail.core.host;

import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads guests into the processor's cache before their turns run. A turn follows a chain of four pointers into cold
 * memory. Here each link is followed for many guests at once, so that the waits overlap.
 */
final class ReadAhead {
    /** For fewer, it costs more than it saves. */
    static final int FEWEST = 4;

    // Keeps the compiler from dropping the reads.
    @SuppressWarnings("UnusedVariable")
    private long seen;

    void mail(Steps steps, Long2ObjectHashMap<Guest> guests) {
        // A new array, since storing into an old one costs a memory fence, which would end the overlap.
        @Nullable Guest[] batch = new Guest[steps.size()];
        int count = 0;
        for (Step step = steps.first(); step != null; step = step.next) {
            batch[count++] = guests.get(step.attachment);
        }
        read(batch, false);
    }

    void timers(@Nullable Guest[] batch) {
        read(batch, true);
    }

    private void read(@Nullable Guest[] batch, boolean timers) {
        long sum = 0;
        for (Guest guest : batch) {
            sum += guest == null ? 0 : guest.turns + (guest.busy ? 1 : 0);
        }
        for (Guest guest : batch) {
            if (guest != null && !guest.busy && guest.instance != null) {
                sum += guest.memory.peekHeader() + (guest.instance.getClass().isArray() ? 1 : 0);
            }
        }
        for (Guest guest : batch) {
            if (guest != null && !guest.busy) {
                sum += guest.memory.peek(0) + (timers ? guest.memory.peekTimer() : 0);
            }
        }
        seen += sum;
    }
}
