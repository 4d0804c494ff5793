package dev.hopmail.core.cluster;

/**
 * One step from a map to the next. Its size follows what changed, and not the fleet.
 *
 * @param changes the next map, with only the servers, groups and hosts that are new or different, and only the new
 *     revocations. A server or a host whose identity is among those leaves the map. Its grants and its policy are those
 *     of the {@link MapUpdate} that it comes in.
 */
public record MapEdit(MapStamp base, ClusterMap changes) {}
