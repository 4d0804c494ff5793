package dev.hopmail.client;

import java.util.List;

/**
 * How far a broadcast has got.
 *
 * @param receivers how many agents matched when it was made
 * @param sent how many of their messages are on the way, saved or returned
 * @param returned how many of those came back, since their receivers had retired or an operator recalled them
 * @param done whether each message has been saved in its receiver's mailbox or has come back
 * @param couriers the agents that still have some of its mail, which {@link Client#diagnose} can explain
 */
public record Broadcast(String id, long receivers, long sent, long returned, boolean done, List<String> couriers) {}
