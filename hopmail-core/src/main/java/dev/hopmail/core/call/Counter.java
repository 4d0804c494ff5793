package dev.hopmail.core.call;

/** Everything that is counted, declared once for status, metrics, the console and tests. */
public enum Counter {
    TURNS("Turns committed"),
    TURNS_FENCED("Turns rejected because their incarnation or attachment had ended"),
    TURNS_FAILED("Handlers that threw or hung"),
    MESSAGES_APPLIED("Messages whose turn committed"),
    MESSAGES_EXPRESS("Messages saved by the commit of their own turn"),
    MESSAGES_EXPRESS_LOGGED("Messages handed to a host that had to be saved by themselves after all"),
    MESSAGES_PREVIEWED("Outside messages sent to their host while they were being saved"),
    MESSAGES_RESENT("Transmissions of mail after the first"),
    MESSAGES_DUPLICATE("Repeats of mail that was already saved"),
    MESSAGES_REFUSED("Transmissions refused by a full mailbox"),
    MESSAGES_DOUBTED("Transmissions that needed their sender to vouch"),
    MAIL_PROBES("Questions, with no payload, about mail that has gone unanswered"),
    ROOM_REQUESTS("Requests for room in a full mailbox, each for all of a depot's senders"),
    HOPS("Changes of host"),
    HOPS_BETWEEN_DEPOTS("Changes of host that moved a mailbox to another depot"),
    HOPS_FAILED("Hops refused"),
    POINTERS_FOLLOWED("Forwarding pointers followed by mail"),
    POINTERS_EXPIRED("Forwarding pointers removed"),
    HOME_WRITES("Locations written by homes"),
    HOME_LOOKUPS("Envelopes routed by homes"),
    LANES_FORGOTTEN("Lanes swept away"),
    HOSTS_FAILED("Hosts declared down"),
    LINKS_ENDED("Links to hosts and servers that ended or could not be made"),
    AGENTS_RECOVERED("Agents moved off a failed host"),
    AGENTS_LOADED("Agents sent to a host"),
    EFFECTS_FINISHED("Effects with a committed outcome"),
    LOG_ENTRIES("Batches of records proposed"),
    LOG_BYTES("Bytes of records proposed");

    private final String help;

    Counter(String help) {
        this.help = help;
    }

    public String help() {
        return help;
    }
}
