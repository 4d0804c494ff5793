package dev.hopmail.core.client;

import dev.hopmail.core.call.Event;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A source whose latest records came with no declaration, in a cluster that is below level 8. At that level they are refused. */
public record UndeclaredSource(String name, Instant lastSeen) {
    /** By name. {@code events} are those of all members, oldest first. */
    public static List<UndeclaredSource> among(List<Event> events) {
        Map<String, UndeclaredSource> found = new TreeMap<>();
        for (Event event : events) {
            if (event.kind().equals(Event.SOURCE_UNDECLARED)) {
                Instant seen = Instant.EPOCH.plus(event.micros(), ChronoUnit.MICROS);
                found.put(event.subject(), new UndeclaredSource(event.subject(), seen));
            } else if (event.kind().equals(Event.SOURCE_DECLARED)) {
                found.remove(event.subject());
            }
        }
        return List.copyOf(found.values());
    }

    public String text() {
        return name + " (last seen " + lastSeen.truncatedTo(ChronoUnit.SECONDS) + ")";
    }
}
