package dev.hopmail.core.call;

/** What a call returns. Its kinds are listed in {@code wire/WireTypes}. */
public interface Answer {}
