package dev.hopmail.core.lock;

import java.util.List;

/** The local connectors of a process that ran through a restore. It vouches for no other that its host is given later. */
public record Proof(List<String> connectors) {}
