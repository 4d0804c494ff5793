package dev.hopmail.core.source;

/** The names of devices' sources. No client's or host's name has a colon, so nobody owns one of these by its own name. */
public final class DeviceNames {
    /** Follows the device's name in its spool's source, so that the spool's numbers never meet the device's own. */
    public static final String SPOOL = "/spool";

    private static final String PREFIX = "device:";

    private DeviceNames() {}

    public static String sourceOf(String device) {
        return PREFIX + device;
    }

    /** The device to which that source belongs, or empty. A device may have further sources, as {@code DEVICE/anything}. */
    public static String deviceOf(String source) {
        int slash = source.indexOf('/');
        return source.startsWith(PREFIX) ? source.substring(PREFIX.length(), slash < 0 ? source.length() : slash) : "";
    }

    public static boolean isOfSpool(String source) {
        return source.endsWith(SPOOL) && source.equals(sourceOf(deviceOf(source) + SPOOL));
    }

    /** Below level 8 a device's source was {@code HOST/CONNECTOR/DEVICE}. This is that from its first slash. */
    public static String withoutHost(String formerName) {
        return formerName.substring(Math.max(0, formerName.indexOf('/')));
    }
}
