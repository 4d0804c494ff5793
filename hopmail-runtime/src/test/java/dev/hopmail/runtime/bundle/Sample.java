package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.Turn;

/** Classes to put in jars. */
public abstract class Sample implements Agent {
    public static final class Relay extends Sample {}

    public static final class Meter extends Sample {}

    static final class Helper extends Sample {}

    @Override
    public void onMessage(Turn turn, Message message) {}
}
