package dev.hopmail.core.uplink;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An agent's values and timers. The depot's copy and the host's change by this one piece of code. */
public final class Memory {
    /** Values and timers as they travel. The arrays are shared, so encode it before the next turn. */
    public record Image(Map<String, byte[]> values, Map<String, Action.SetTimer> timers) {}

    private final Map<String, byte[]> values;
    private final Map<String, Action.SetTimer> timers;
    private long bytes;

    /** Takes over the image's maps. */
    public Memory(Image image) {
        values = image.values();
        timers = image.timers();
        values.forEach((key, value) -> bytes += size(key, value));
        timers.forEach((name, timer) -> bytes += size(name, timer.payload().bytes()));
    }

    public Image image() {
        return new Image(values, timers);
    }

    /** What a value or a timer counts toward the limit on state. */
    public static long size(String key, byte @Nullable [] value) {
        return value == null ? 0 : key.length() + value.length + 8L;
    }

    /** Applies an action if it concerns values or timers, and says whether it did. */
    public boolean apply(Action action) {
        switch (action) {
            case Action.Put(String key, byte[] value) -> {
                byte[] old = values.get(key);
                if (old != null && old.length == value.length) {
                    // In place: a new array would be one more for the collector to promote.
                    System.arraycopy(value, 0, old, 0, value.length);
                } else {
                    values.put(key, value.clone());
                    bytes += size(key, value) - size(key, old);
                }
            }
            case Action.Patch(String key, int offset, byte[] patch) -> {
                byte[] value = values.get(key);
                // A sound host has checked the range. A faulty one must not be able to stop the depot.
                if (value != null && offset >= 0 && offset <= value.length - patch.length) {
                    System.arraycopy(patch, 0, value, offset, patch.length);
                }
            }
            case Action.Remove(String key) -> bytes -= size(key, values.remove(key));
            case Action.SetTimer timer -> {
                cancel(timer.name());
                timers.put(timer.name(), timer);
                bytes += size(timer.name(), timer.payload().bytes());
            }
            case Action.CancelTimer(String name) -> cancel(name);
            default -> {
                return false;
            }
        }
        return true;
    }

    public void cancel(String name) {
        Action.SetTimer timer = timers.remove(name);
        if (timer != null) {
            bytes -= size(name, timer.payload().bytes());
        }
    }

    public void cancelAll() {
        List.copyOf(timers.keySet()).forEach(this::cancel);
    }

    public Map<String, byte[]> values() {
        return values;
    }

    public Map<String, Action.SetTimer> timers() {
        return timers;
    }

    public long bytes() {
        return bytes;
    }
}
