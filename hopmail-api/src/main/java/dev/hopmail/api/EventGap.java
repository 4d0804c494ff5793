package dev.hopmail.api;

/**
 * Tells an agent that events of a device are missing, because its host's {@linkplain Spool spool} was full, lost or
 * damaged, or because an event could not be read or told from a repeat.
 * A reboot or a removal of that host could hide such a loss, as could the device's move to another, so each brings one too. It comes as a message, from the same
 * sender as the events. The agent should read the device afresh.
 *
 * @param missed how many are missing just before this message. It is 0 if nobody knows, and then perhaps none is
 */
@NeedsLevel(8)
public record EventGap(String device, long missed, String cause) {}
