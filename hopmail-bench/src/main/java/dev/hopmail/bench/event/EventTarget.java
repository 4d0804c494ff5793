package dev.hopmail.bench.event;

import dev.hopmail.bench.agent.Naming;
import java.util.BitSet;
import java.util.List;

/**
 * What a selector came to.
 *
 * @param detail how they were chosen, or empty
 */
public record EventTarget(List<String> processes, String detail) {
    BitSet hosts() {
        BitSet hosts = new BitSet();
        processes.stream().filter(Naming::isHost).mapToInt(Naming::number).forEach(hosts::set);
        return hosts;
    }

    List<String> servers() {
        return processes.stream().filter(name -> !Naming.isHost(name)).toList();
    }

    public String describe() {
        String names = processes.size() <= 6
                ? String.join(", ", processes)
                : hosts().cardinality() + " hosts and " + servers().size() + " servers";
        return detail.isEmpty() ? names : (names + " (" + detail + ")").strip();
    }
}
