package dev.hopmail.api;

import java.time.Instant;

/** A durable one-shot timer. */
public record Timer(String name, Instant due, Payload payload) {}
