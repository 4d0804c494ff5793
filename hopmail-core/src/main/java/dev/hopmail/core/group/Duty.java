package dev.hopmail.core.group;

/**
 * What one member is doing.
 *
 * @param leads it has been elected
 * @param settled its group has a leader, and it is not catching up
 * @param turns how many it has applied, as leader or follower. The count starts again with each snapshot that it loads
 */
public record Duty(boolean leads, boolean settled, long turns) {}
