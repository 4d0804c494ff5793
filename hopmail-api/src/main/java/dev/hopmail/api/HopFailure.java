package dev.hopmail.api;

/** A hop that did not happen, because its destination is unknown, down, draining, out of reach or without memory for it. */
public record HopFailure(String host, String reason) {}
