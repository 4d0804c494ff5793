package dev.hopmail.api;

/** A hop that did not happen, because its destination is unknown, down, draining or out of reach. */
public record HopFailure(String host, String reason) {}
