package dev.hopmail.core.log;

import java.util.List;

/**
 * What a failover needs to know of one member's log.
 *
 * @param voters of its latest roll, as are {@code former} and {@code rejoined}
 * @param flaw what is known against its disk, or empty
 * @param settled whether it leads, and that roll has committed
 */
public record SiteStanding(
        LogPosition end,
        List<String> voters,
        List<String> former,
        long rejoined,
        boolean verified,
        String flaw,
        boolean settled) {}
