package dev.hopmail.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** Refuses the arguments and variables that any command would otherwise drop in silence. */
final class IgnoredSettings {
    private static final List<String> LOG_LEVELS = List.of("off", "error", "warn", "info", "debug", "trace", "all");

    private IgnoredSettings() {}

    static void refuseIn(ParseResult parsed) {
        for (ArgSpec argument : parsed.matchedArgs()) {
            String name = argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
            if (parsed.hasSubcommand() && !argument.inherited() && argument.scopeType() != ScopeType.INHERIT) {
                throw new IllegalArgumentException(name + " belongs to \""
                        + parsed.commandSpec().qualifiedName() + "\" itself, and has no effect before \""
                        + parsed.subcommand().commandSpec().name() + "\"");
            }
            // A loop over pages starts with an empty --after, and a grant's empty --prefix is its declared default.
            boolean mayBeEmpty = name.equals("--after")
                    || (name.equals("--prefix") && parsed.commandSpec().name().equals("allow"));
            if (!mayBeEmpty && argument.originalStringValues().contains("")) {
                // Most likely a variable that was never set. Taken for none, it would widen a filter or an order.
                throw new IllegalArgumentException(name + " must not be empty; give it a value, or leave it out");
            }
            if (Map.class.isAssignableFrom(argument.type())) {
                requireOneValueEach(name, argument.originalStringValues());
            }
        }
        if (parsed.hasSubcommand()) {
            refuseIn(parsed.subcommand());
        }
    }

    private static void requireOneValueEach(String option, List<String> pairs) {
        Map<String, String> byKey = new HashMap<>();
        for (String pair : pairs) {
            String key = pair.split("=", 2)[0];
            String earlier = byKey.put(key, pair);
            if (earlier != null && !earlier.equals(pair)) {
                throw new IllegalArgumentException(option + " gives " + key + " two values; keep one");
            }
        }
    }

    static void refuseIn(Map<String, String> environment) {
        String level = System.getProperty("hopmail.log", environment.getOrDefault("HOPMAIL_LOG", ""));
        if (!level.isEmpty() && !LOG_LEVELS.contains(level.strip().toLowerCase(Locale.ROOT))) {
            throw new IllegalArgumentException(
                    "HOPMAIL_LOG must be one of " + String.join(", ", LOG_LEVELS) + ", not " + level);
        }
        if ("".equals(environment.get("HOPMAIL_DIR"))) {
            throw new IllegalArgumentException("HOPMAIL_DIR is empty; name the cluster's folder in it, or unset it");
        }
    }
}
