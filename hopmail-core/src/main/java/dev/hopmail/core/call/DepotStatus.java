package dev.hopmail.core.call;

import dev.hopmail.core.codec.Since;
import java.util.List;
import java.util.Map;

/**
 * What a depot's leader adds to its status. Distributions and flows count from its member's start.
 *
 * @param parcels agents that have left and are not yet known to have landed
 * @param returnsDue agents that will go back to the hosts that they chose, after an outage or a drain
 * @param legs how many messages landed here after 0, 1, 2, … legs between depots and homes
 * @param latency a compressed HdrHistogram of microseconds from a message's sending to its turn's commit
 * @param flows hops away from this district's hosts, by the region that they went to
 * @param heldCommands at most one of each kind for a host
 */
public record DepotStatus(
        List<HostStatus> hosts,
        long mailbox,
        long outbox,
        BacklogStatus backlog,
        long effects,
        long lanes,
        long pointers,
        long parcels,
        long returnsDue,
        List<Long> legs,
        byte[] latency,
        Map<String, Long> flows,
        List<Alert> alerts,
        @Since(HeldCommand.LEVEL) List<HeldCommand> heldCommands) {
    DepotStatus with(List<Alert> others) {
        return new DepotStatus(
                hosts,
                mailbox,
                outbox,
                backlog,
                effects,
                lanes,
                pointers,
                parcels,
                returnsDue,
                legs,
                latency,
                flows,
                others,
                heldCommands);
    }

    /**
     * A command that some process of that host was given, and has not answered for. The host may be of any district.
     *
     * @param unknown the attempt has been given up, and no other follows
     */
    public record HeldCommand(String host, String agent, boolean unknown) {
        public static final int LEVEL = 7;
    }

    /**
     * One host of the district.
     *
     * @param draining the leader knows of its drain, and all that it decided before has been applied
     * @param agents without those that are parked
     * @param spooling events of its devices wait in its spool
     * @param bundle the one that it last said that it runs, or 0
     */
    public record HostStatus(
            String name,
            boolean up,
            boolean draining,
            int agents,
            int parked,
            long clockOffsetMicros,
            @Since(9) boolean spooling,
            @Since(9) long bundle) {}

    /**
     * Something that needs an operator.
     *
     * @param kind one of the causes that docs/operating/troubleshooting.md lists, such as {@code paused} or {@code overloaded}
     * @param subject an agent or a host
     */
    public record Alert(String kind, String subject, String detail) {}
}
