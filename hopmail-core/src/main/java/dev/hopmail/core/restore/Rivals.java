package dev.hopmail.core.restore;

import dev.hopmail.core.log.Fingerprints;
import dev.hopmail.core.log.History;
import dev.hopmail.core.log.LogPosition;
import java.util.IdentityHashMap;
import java.util.stream.Stream;

/** Finds copies that have forked within one term, which no history shows. It compares each pair once, since that may ask servers. */
final class Rivals {
    private final IdentityHashMap<LogCopy, IdentityHashMap<LogCopy, Boolean>> compared = new IdentityHashMap<>();

    boolean are(LogCopy one, LogCopy other) {
        boolean forked = verdictsOf(one).computeIfAbsent(other, _ -> compare(one, other));
        verdictsOf(other).put(one, forked);
        return forked;
    }

    private IdentityHashMap<LogCopy, Boolean> verdictsOf(LogCopy copy) {
        return compared.computeIfAbsent(copy, _ -> {
            IdentityHashMap<LogCopy, Boolean> verdicts = new IdentityHashMap<>();
            verdicts.put(copy, false);
            return verdicts;
        });
    }

    /** Every term that they share, since members below level 7 go on from a fork together. */
    private static boolean compare(LogCopy one, LogCopy other) {
        Fingerprints own = one.fingerprints();
        Fingerprints theirs = other.fingerprints();
        return termEnds(one)
                .flatMap(end -> termEnds(other)
                        .filter(otherEnd -> otherEnd.term() == end.term())
                        .map(otherEnd -> end.after(otherEnd) ? otherEnd : end))
                .anyMatch(shared -> own.differFrom(theirs, shared));
    }

    private static Stream<LogPosition> termEnds(LogCopy copy) {
        return Stream.concat(
                copy.pedigree().history().earlier().stream().map(History.Reign::end), Stream.of(copy.end()));
    }
}
