package dev.hopmail.verify.load;

import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Lists the run's agents, which must include all that were known to live when it began, once each and in order. */
record Lister(HttpDoor door, Collection<String> living, Script script, Recorder recorder) implements Runnable {
    @Override
    public void run() {
        Set<String> missing = new TreeSet<>(living);
        List<String> listed = door.list(script.run, script.chance(0.5) ? 1_000 : 1 + living.size() / 3);
        listed.forEach(missing::remove);
        String answer = missing.isEmpty() ? Guard.ACCEPTED : "it lacks " + missing;
        boolean ordered = listed.equals(List.copyOf(new TreeSet<>(listed)));
        recorder.tried(Via.HTTP, Trial.LISTING, script.run, ordered ? answer : "it has the order " + listed);
    }
}
