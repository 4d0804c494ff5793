package dev.hopmail.core.route;

/** The way back to a client: the group whose leader it called, its link there, and its call. */
public record Ticket(int group, long session, long call, String caller) {}
