package dev.hopmail.core.lock;

/** What one lock covers: a device of a host, all of a host's devices, or all of a shared connector's. The other names are empty. */
public record Target(String host, String device, String connector) {
    /** Only in an order to unlock. */
    public static final Target ALL = new Target("", "", "");

    /** Only in an order to unlock: every lock that has no known lost command. No lock has a device without a host. */
    public static final Target UNPROVED = new Target("", "*", "");

    public static Target oneDevice(String host, String device) {
        return new Target(host, device, "");
    }

    public static Target wholeHost(String host) {
        return new Target(host, "", "");
    }

    public static Target shared(String connector) {
        return new Target("", "", connector);
    }

    /** Its name for people. */
    public String label() {
        if (equals(ALL)) {
            return "everything";
        } else if (equals(UNPROVED)) {
            return "everything with no known lost command";
        } else if (!connector.isEmpty()) {
            return "the shared connector " + connector;
        }
        return (device.isEmpty() ? "every device" : device) + " of " + host;
    }
}
