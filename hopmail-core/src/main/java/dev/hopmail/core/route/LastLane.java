package dev.hopmail.core.route;

/** An outside sender's lane as it stood when its agent retired. */
public record LastLane(String sender, String agent, long epoch, long last) {}
