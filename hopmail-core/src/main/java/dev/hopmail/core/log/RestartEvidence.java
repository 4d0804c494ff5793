package dev.hopmail.core.log;

/** All that a verified boot had promised: its last vote, and its log through one entry. Kept outside its disk. */
public record RestartEvidence(long boot, Ballot ballot, long index, long term) {}
