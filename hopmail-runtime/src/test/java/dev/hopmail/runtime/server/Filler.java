package dev.hopmail.runtime.server;

/** Makes a second bundle differ from the first. */
final class Filler {}
