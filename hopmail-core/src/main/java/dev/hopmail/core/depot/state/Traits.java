package dev.hopmail.core.depot.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Packs what residents are searched by into a number each, and counts those that stay on each host. Not replicated.
 *
 * <pre>traits = host's number (32 bits), type's number (24), flags (8)</pre>
 */
public final class Traits {
    /** It has failed or is paused, has effects, wants to hop or has long queues. */
    static final long UNUSUAL = 1;

    public static final long PAUSED = 2;
    public static final long RETIRING = 4;
    public static final long HOPPING = 8;
    public static final long STAYING = 16;
    /** It stays, and a drain has parked it. */
    public static final long PARKED = 32;
    /** It is kept only until its lanes are swept. */
    private static final long ENDED = 64;
    /** These flags may outlast their causes. */
    static final long MAY_LINGER = UNUSUAL | PAUSED | HOPPING;

    /** A host or a type. */
    private static final class Label {
        final String name;
        int staying;
        int parked;

        Label(String name) {
            this.name = name;
        }
    }

    private final List<Label> labels = new ArrayList<>(List.of(new Label("")));
    private final Map<String, Integer> numbers = new HashMap<>(Map.of("", 0));
    private int ended;

    public static boolean has(long traits, long anyOfFlags) {
        return (traits & anyOfFlags) != 0;
    }

    public static int host(long traits) {
        return (int) (traits >>> Integer.SIZE);
    }

    public static int type(long traits) {
        return (int) traits >>> Byte.SIZE;
    }

    /** That of a host or a type, or -1 if no agent here has had it. */
    public int numberOf(String name) {
        return numbers.getOrDefault(name, -1);
    }

    public int stayingOn(String host) {
        return numberOf(host) < 0 ? 0 : labels.get(numberOf(host)).staying;
    }

    public int parkedOn(String host) {
        return numberOf(host) < 0 ? 0 : labels.get(numberOf(host)).parked;
    }

    public int ended() {
        return ended;
    }

    long of(Resident agent, boolean unusual) {
        return ((long) number(agent.host, host(agent.traits)) << Integer.SIZE)
                | ((long) number(agent.type, type(agent.traits)) << Byte.SIZE)
                | (unusual ? UNUSUAL : 0)
                | (agent.health.isPaused() ? PAUSED : 0)
                | (agent.mailbox().closed() ? RETIRING : 0)
                | (agent.wantedHost.isEmpty() ? 0 : HOPPING)
                | (agent.ended ? ENDED : 0)
                | (agent.staying ? STAYING : 0)
                | (agent.staying && agent.parkedAtVersion != 0 ? PARKED : 0);
    }

    private int number(String name, int likely) {
        return labels.get(likely).name.equals(name) ? likely : numbers.computeIfAbsent(name, this::addLabel);
    }

    private int addLabel(String name) {
        labels.add(new Label(name));
        return labels.size() - 1;
    }

    void count(long traits, int sign) {
        ended += has(traits, ENDED) ? sign : 0;
        if (has(traits, STAYING)) {
            Label host = labels.get(host(traits));
            host.staying += sign;
            host.parked += has(traits, PARKED) ? sign : 0;
        }
    }
}
