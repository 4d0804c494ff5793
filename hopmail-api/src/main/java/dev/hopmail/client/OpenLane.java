package dev.hopmail.client;

/**
 * One of an agent's open lanes.
 *
 * @param last the last number saved, or 0
 */
public record OpenLane(String sender, long last) {}
