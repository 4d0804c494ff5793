package dev.hopmail.core.call;

import java.util.Locale;

/** Everything that is counted, declared once for status, metrics, the console and tests. */
public enum Counter {
    TURNS("Turns committed"),
    TURNS_FENCED("Turns rejected because their incarnation or attachment had ended"),
    MESSAGES_REJECTED("Messages that their agents rejected"),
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
    MAIL_TURNED_BACK("Transmissions and probes that a home or a pointer could not pass on"),
    ROOM_REQUESTS("Requests for room in a full mailbox, each for all of a depot's senders"),
    HOPS("Changes of host"),
    HOPS_BETWEEN_DEPOTS("Changes of host that moved a mailbox to another depot"),
    HOPS_FAILED("Hops refused"),
    HOPS_HELD("Hops that waited for a silent depot or district"),
    TAIL_PIECES("Pieces of mail fetched from the depots where hopping agents had left it"),
    POINTERS_FOLLOWED("Forwarding pointers followed by mail"),
    POINTERS_EXPIRED("Forwarding pointers removed"),
    HOME_WRITES("Locations written by homes"),
    HOME_LOOKUPS("Envelopes routed by homes"),
    MAIL_LOOKUPS("Transmissions of mail routed by homes"),
    SWEEP_LOOKUPS("Sweeps' questions and answers routed by homes"),
    PROBE_LOOKUPS("Probes and requests for room routed by homes"),
    CALL_LOOKUPS("Clients' requests routed by homes"),
    OTHER_LOOKUPS("Other envelopes routed by homes, such as answers to senders that have hopped"),
    ADDRESS_PAGES("Lists of residents fetched from other depots"),
    RELAY_FRAMES_SENT("Frames sent by way of a relay"),
    RELAY_FRAMES_PASSED("Frames passed on as a relay"),
    RELAY_FRAMES_DROPPED("Frames that a relay had no room or no link for"),
    RELAY_FALLBACKS("Returns to the direct link, since a relayed frame was late or too large"),
    RELAYS_SHUNNED("Relays left for a while, since they stalled or failed"),
    LANES_FORGOTTEN("Lanes swept away"),
    HOSTS_FAILED("Hosts declared down"),
    LINKS_ENDED("Links to hosts and servers that ended or could not be made"),
    TICK_VISITS("Hosts, channels and other groups that leaders' periodic work has looked at"),
    AGENTS_RECOVERED("Agents moved off a failed host"),
    AGENTS_LOADED("Agents sent to a host"),
    EFFECTS_CONFIRMED("effects_finished", "Effects and reads with a committed outcome", "confirmed"),
    EFFECTS_REFUSED("effects_finished", "Effects and reads with a committed outcome", "refused"),
    EFFECTS_EXPIRED("effects_finished", "Effects and reads with a committed outcome", "expired"),
    EFFECTS_UNKNOWN("effects_finished", "Effects and reads with a committed outcome", "unknown"),

    LOG_ENTRIES("Batches of records proposed"),
    LOG_BYTES("Bytes of records proposed");

    private final String metric;
    private final String help;
    private final String outcome;

    Counter(String help) {
        this.metric = name().toLowerCase(Locale.ROOT);
        this.help = help;
        this.outcome = "";
    }

    Counter(String metric, String help, String outcome) {
        this.metric = metric;
        this.help = help;
        this.outcome = outcome;
    }

    /** Its name among the metrics. Counters that share one differ in their {@link #outcome}. */
    public String metric() {
        return metric;
    }

    /** Empty for most. */
    public String outcome() {
        return outcome;
    }

    public String help() {
        return help;
    }
}
