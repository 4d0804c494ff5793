package dev.hopmail.api;

/** A message that its receiver never got and never will. */
public record Undeliverable(String receiver, Payload payload, String reason) {}
