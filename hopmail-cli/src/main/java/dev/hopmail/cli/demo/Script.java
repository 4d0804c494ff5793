package dev.hopmail.cli.demo;

import java.util.List;
import java.util.stream.IntStream;

/** What the control room tells each inspector. */
record Script(List<String> hosts) {
    static final int INSPECTORS = 12;
    static final int ORDERS = 200;

    static String name(int inspector) {
        return "inspector-" + inspector;
    }

    static int colleague(int inspector) {
        return (inspector + 1) % INSPECTORS;
    }

    String firstHost(int inspector) {
        return hosts.get(inspector % hosts.size());
    }

    /** Every twentieth order is a hop to the next host, and every tenth operates a breaker, the hops among them. */
    Inspector.Order order(int inspector, int number) {
        int beat = number + inspector;
        return new Inspector.Order(
                number,
                name(colleague(inspector)),
                beat % 20 == 0 ? hosts.get((inspector + beat / 20) % hosts.size()) : null,
                beat % 10 == 0 ? "breaker-" + inspector : null);
    }

    List<Integer> numbers() {
        return IntStream.rangeClosed(1, ORDERS).boxed().toList();
    }

    List<Integer> breakerOrders(int inspector) {
        return numbers().stream()
                .filter(number -> order(inspector, number).breaker() != null)
                .toList();
    }
}
