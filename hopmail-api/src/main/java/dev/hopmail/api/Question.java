package dev.hopmail.api;

/** Identifies one {@link Turn#ask}, so that a later turn can {@link Turn#answer} it. It can be stored, or sent to another agent. */
@NeedsLevel(8)
public record Question(String asker, String id) {}
