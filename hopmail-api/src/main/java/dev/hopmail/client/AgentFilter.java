package dev.hopmail.client;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Tags;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which agents {@link Client#find} names and {@link Client#broadcast} reaches. An agent must meet every condition. An
 * empty component matches any agent, so the methods that add a condition refuse an empty one.
 *
 * @param prefix the start of the agent's name
 * @param region that of the host which the agent is on
 */
public record AgentFilter(String prefix, String type, String host, String region, Map<String, String> tags) {
    /** With a step's name after it, the tag that an agent has while it waits for that step. */
    public static final String STEP_TAG = "hopmail.step.";

    public static final String STEP_TAG_VALUE = "waiting";

    public AgentFilter {
        checkUnlessEmpty("a prefix's", prefix);
        checkUnlessEmpty("a type's", type);
        checkUnlessEmpty("a host's", host);
        checkUnlessEmpty("a region's", region);
        if (tags.size() > Limits.FILTER_TAGS) {
            throw new IllegalArgumentException("a filter takes at most " + Limits.FILTER_TAGS + " tags");
        }
        tags.forEach((name, value) -> Tags.checkValue(Tags.checkName(name), value));
        tags = Collections.unmodifiableMap(new TreeMap<>(tags));
    }

    private static void checkUnlessEmpty(String what, String text) {
        if (!text.isEmpty()) {
            Limits.checkText(what, text);
        }
    }

    public static AgentFilter all() {
        return new AgentFilter("", "", "", "", Map.of());
    }

    public static AgentFilter tagged(String name, String value) {
        return all().withTag(name, value);
    }

    public AgentFilter withPrefix(String start) {
        return new AgentFilter(Limits.checkText("a prefix's", start), type, host, region, tags);
    }

    public AgentFilter ofType(String name) {
        return new AgentFilter(prefix, Limits.checkText("a type's", name), host, region, tags);
    }

    public AgentFilter onHost(String name) {
        return new AgentFilter(prefix, type, Limits.checkText("a host's", name), region, tags);
    }

    public AgentFilter inRegion(String name) {
        return new AgentFilter(prefix, type, host, Limits.checkText("a region's", name), tags);
    }

    /** Only agents whose tag has this value, and that have the tags named before. */
    public AgentFilter withTag(String name, String value) {
        Map<String, String> more = new TreeMap<>(tags);
        String earlier = more.put(name, value);
        if (earlier != null && !earlier.equals(value)) {
            throw new IllegalArgumentException("a tag has one value, so no agent has both %1$s=%2$s and %1$s=%3$s"
                    .formatted(name, earlier, value));
        }
        return new AgentFilter(prefix, type, host, region, more);
    }

    /** Only agents that wait for an answer which that step is to get. */
    public AgentFilter waitingFor(String step) {
        return withTag(STEP_TAG + step, STEP_TAG_VALUE);
    }

    /** As {@link #withTag}, for tags that are written like {@code feeder=12}. */
    public AgentFilter withTags(List<String> written) {
        AgentFilter filter = this;
        for (String tag : written) {
            int equals = tag.indexOf('=');
            if (equals < 0) {
                throw new IllegalArgumentException("write a tag as NAME=VALUE, such as feeder=12, not \"" + tag + "\"");
            }
            filter = filter.withTag(tag.substring(0, equals), tag.substring(equals + 1));
        }
        return filter;
    }
}
