package dev.hopmail.client;

/**
 * An outside sender's numbered stream of mail to one agent.
 *
 * @param epoch names this opening, and is never reused
 * @param last the last number saved when it was opened; the next message is {@code last + 1}
 */
public record Lane(String sender, String agent, long epoch, long last) {}
