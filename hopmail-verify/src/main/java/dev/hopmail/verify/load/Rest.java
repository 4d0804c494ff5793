package dev.hopmail.verify.load;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * How one wait for the agents to come to rest ended.
 *
 * @param endings what each agent still waited for, or empty
 * @param backlog how many messages and effects they had left
 */
record Rest(Map<String, String> endings, long backlog) {
    static boolean reached(Map<String, String> endings) {
        return endings.values().stream().allMatch(String::isEmpty);
    }

    /**
     * Gives the endings of the first wait, by which the run is judged. It waits again while the backlog shrinks, since
     * the other checks take mail that is still waiting for lost.
     */
    static Map<String, String> outlast(Supplier<Rest> wait) {
        Rest first = wait.get();
        Rest last = first;
        long before = Long.MAX_VALUE;
        while (!reached(last.endings) && last.backlog < before) {
            before = last.backlog;
            last = wait.get();
        }
        Map<String, String> endings = new TreeMap<>(first.endings);
        last.endings.forEach((agent, waitsFor) -> {
            if (!waitsFor.isEmpty()) {
                endings.put(agent, waitsFor);
            } else if (!endings.getOrDefault(agent, "").isEmpty()) {
                endings.put(agent, "it was slow, and did so later. In time it had got to " + endings.get(agent));
            }
        });
        return endings;
    }
}
