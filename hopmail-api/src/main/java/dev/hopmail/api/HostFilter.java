package dev.hopmail.api;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which hosts {@link Turn#hosts} lists. A host must meet every condition.
 *
 * @param region or empty for any
 * @param device or empty for any
 */
public record HostFilter(String region, List<String> labels, String device) {
    public HostFilter {
        if (labels.size() > Limits.HOST_LABELS) {
            throw new IllegalArgumentException("no host has over " + Limits.HOST_LABELS + " labels");
        }
        labels.forEach(label -> Limits.checkText("a label's", label));
        labels = labels.stream().distinct().sorted().toList();
        if (!region.isEmpty()) {
            Limits.checkText("a region's", region);
        }
        if (!device.isEmpty()) {
            Limits.checkText("a device's", device);
        }
    }

    public static HostFilter all() {
        return new HostFilter("", List.of(), "");
    }

    public HostFilter inRegion(String name) {
        return new HostFilter(Limits.checkText("a region's", name), labels, device);
    }

    /** Only hosts that were started with this label, and with any named before. */
    public HostFilter withLabel(String label) {
        return new HostFilter(
                region, Stream.concat(labels.stream(), Stream.of(label)).toList(), device);
    }

    /** Only hosts that report a local connector with this device, whichever one it is assigned to. */
    public HostFilter withDevice(String name) {
        return new HostFilter(region, labels, Limits.checkText("a device's", name));
    }
}
