package dev.hopmail.core.cluster;

/**
 * A machine to plan for, and how many processes of each kind it runs.
 *
 * @param address its DNS name or IP address, without a port; needed only if it runs servers
 */
public record Machine(String name, String address, String region, int hosts, int servers) {}
