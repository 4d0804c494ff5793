package dev.hopmail.bench.agent;

/** The names of the bench's agents and hosts. They are short, since every message carries two. */
public final class Naming {
    private Naming() {}

    /** Each group has a letter of its own, so that a prefix selects it. */
    public static String prefix(int group) {
        return (char) ('a' + group % 26) + (group < 26 ? "" : Integer.toString(group / 26)) + "-";
    }

    public static String host(int host) {
        return "host-" + host;
    }

    public static boolean isHost(String process) {
        return process.startsWith("host-");
    }

    /** The number that ends an agent's or a host's name. */
    public static int number(String name) {
        return Integer.parseInt(name, name.lastIndexOf('-') + 1, name.length(), 10);
    }
}
