package dev.hopmail.client;

import dev.hopmail.api.Limits;
import java.text.Normalizer;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commands that a {@link Hold} stops. A command is covered if it matches each name, and an empty name matches any.
 *
 * @param region that of the host which would send the command
 * @param host the one that would send it
 * @param device its device's name, under any connector and in any spelling that {@link #fold} makes equal
 */
public record HoldScope(String region, String host, String device) {
    /** An emergency stop. */
    public static final HoldScope EVERYTHING = new HoldScope("", "", "");

    private static final int MINUS_SIGN = 0x2212;

    /** Unicode's default-ignorable code points outside the category Cf, and the blank of Braille. */
    private static final Pattern INVISIBLE =
            Pattern.compile("[\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}"
                    + "\\x{2065}\\x{2800}\\x{FE00}-\\x{FE0F}\\x{FFF0}-\\x{FFF8}\\x{E0000}-\\x{E0FFF}]");

    /** Those that Unicode does not class as dashes. */
    private static final Pattern LIKE_A_DASH =
            Pattern.compile("[\\x{2D7}\\x{2043}\\x{2053}\\x{23AF}\\x{2500}\\x{2501}\\x{2796}]");

    /** With null for each name that is not given. An empty one is refused, since it would widen the hold unawares. */
    public static HoldScope of(@Nullable String region, @Nullable String host, @Nullable String device) {
        return new HoldScope(given("a region's", region), given("a host's", host), given("a device's", device));
    }

    private static String given(String what, @Nullable String name) {
        return name == null ? "" : Limits.checkText(what, name);
    }

    /** The device of that name, at whichever host has it now or later. */
    public static HoldScope ofDevice(String device) {
        return of(null, null, Objects.requireNonNull(device));
    }

    /** Every command that the host would send. */
    public static HoldScope ofHost(String host) {
        return of(null, Objects.requireNonNull(host), null);
    }

    /** Every command that a host of that region would send. */
    public static HoldScope ofRegion(String region) {
        return of(Objects.requireNonNull(region), null, null);
    }

    /** Whether it covers any command of that host. A region that is not known is given as empty, and counts as any. */
    public boolean coversHost(String itsRegion, String itsName) {
        return (region.isEmpty() || itsRegion.isEmpty() || region.equals(itsRegion))
                && (host.isEmpty() || host.equals(itsName));
    }

    /** Whether it is limited to a host or a region. */
    public boolean namesPlace() {
        return !region.isEmpty() || !host.isEmpty();
    }

    public boolean coversDevice(String name) {
        return device.isEmpty() || fold(device).equals(fold(name));
    }

    /**
     * The form in which holds, approvals and unknown outcomes compare devices' names. It ignores case, spaces, invisible
     * characters, the kind of dash and how an accent is encoded, since a name that was typed or pasted would otherwise
     * protect nobody.
     */
    public static String fold(String name) {
        if (isPlain(name)) {
            return name.toLowerCase(Locale.ROOT);
        }
        String visible = INVISIBLE.matcher(tidy(name)).replaceAll("");
        // Only the whole string's capitals make a sharp s into two letters.
        return tidy(LIKE_A_DASH.matcher(visible).replaceAll("-").toUpperCase(Locale.ROOT));
    }

    private static boolean isPlain(String name) {
        for (int i = 0; i < name.length(); i++) {
            if (name.charAt(i) <= ' ' || name.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }

    /** The first step of {@link #fold}. Names that require approval are stored and listed in this form. */
    public static String tidy(String name) {
        StringBuilder tidied = new StringBuilder();
        Normalizer.normalize(name, Normalizer.Form.NFKC).codePoints().forEach(point -> {
            int type = Character.getType(point);
            if (type == Character.DASH_PUNCTUATION || point == MINUS_SIGN) {
                tidied.append('-');
            } else if (type != Character.FORMAT && !Character.isSpaceChar(point)) {
                tidied.appendCodePoint(Character.toLowerCase(Character.toUpperCase(point)));
            }
        });
        return tidied.toString();
    }

    /** Its name for people, such as "device tie in region east". */
    public String label() {
        String label = Stream.of(
                        device.isEmpty() ? "" : "device " + device,
                        host.isEmpty() ? "" : "host " + host,
                        region.isEmpty() ? "" : "region " + region)
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(" in "));
        return label.isEmpty() ? "everything" : label;
    }
}
