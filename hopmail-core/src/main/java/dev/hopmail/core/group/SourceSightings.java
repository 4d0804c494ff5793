package dev.hopmail.core.group;

import dev.hopmail.core.call.Event;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The sources that a member has seen below level 8, so that an operator learns which would be refused at that level. They are
 * told as events, since no new answer may be sent yet, and an alert would fail the status of a sound cluster.
 */
final class SourceSightings {
    private static final int MOST_OWNERS = 256;
    /** A bridge may have a source for each of thousands of topics, which must not hide another program's. */
    private static final int MOST_OF_AN_OWNER = 8;

    private final Env env;
    private final String server;
    private final Latest undeclared = new Latest();
    /** A source may have gone undeclared at another member, which has not heard from it since. */
    private final Latest declared = new Latest();

    SourceSightings(Env env, String server) {
        this.env = env;
        this.server = server;
    }

    void saw(String source, boolean isDeclared) {
        if (!env.levels().has(Feature.SOURCE_EPOCHS)) {
            String owner = source.split("/", 2)[0];
            (isDeclared ? undeclared : declared).forget(owner, source);
            (isDeclared ? declared : undeclared).note(owner, source);
        }
    }

    /** One for each source, with the time of its latest records. */
    Stream<Event> events() {
        return env.levels().has(Feature.SOURCE_EPOCHS)
                ? Stream.empty()
                : Stream.concat(
                        undeclared.events(
                                Event.SOURCE_UNDECLARED,
                                "it has not said how its positions go on, so its records will wait once the upgrade is finalised"),
                        declared.events(Event.SOURCE_DECLARED, "it is ready for the upgrade to be finalised"));
    }

    private final class Latest {
        /** By client or host, and then by source. Both have the one that has been quiet for longest first. */
        private final SequencedMap<String, SequencedMap<String, Long>> micros = new LinkedHashMap<>();

        void note(String owner, String source) {
            SequencedMap<String, Long> own = micros.computeIfAbsent(owner, _ -> new LinkedHashMap<>(2));
            keepLast(own, source, env.micros(), MOST_OF_AN_OWNER);
            keepLast(micros, owner, own, MOST_OWNERS);
        }

        void forget(String owner, String source) {
            micros.computeIfPresent(owner, (_, own) -> own.remove(source) != null && own.isEmpty() ? null : own);
        }

        Stream<Event> events(String kind, String text) {
            return micros.values().stream()
                    .flatMap(own -> own.entrySet().stream())
                    .map(each -> new Event(each.getValue(), server, kind, each.getKey(), text));
        }

        private static <V> void keepLast(SequencedMap<String, V> map, String key, V value, int most) {
            map.putLast(key, value);
            if (map.size() > most) {
                map.pollFirstEntry();
            }
        }
    }
}
