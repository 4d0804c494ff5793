package dev.hopmail.core.mail;

/** Asks the receiver's home to create it before passing the mail on. */
public record Spawn(String type, String host) {}
