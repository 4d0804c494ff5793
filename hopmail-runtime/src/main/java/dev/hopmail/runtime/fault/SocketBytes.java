package dev.hopmail.runtime.fault;

/** What a process has written to its links' sockets and read from them since it started, TLS included. */
public record SocketBytes(long written, long read) {}
