package dev.hopmail.core.cluster;

import dev.hopmail.client.HoldScope;
import java.util.AbstractList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The stored names of the devices that require approval, with an index by their folded form. */
final class ApprovalDevices extends AbstractList<String> {
    private final List<String> names;

    /** Made at the first question, since most copies of a policy are never asked. Threads that race make equal ones. */
    private volatile @Nullable Set<String> folded;

    private ApprovalDevices(List<String> names) {
        this.names = List.copyOf(names);
    }

    static ApprovalDevices of(List<String> names) {
        return names instanceof ApprovalDevices indexed ? indexed : new ApprovalDevices(names);
    }

    boolean covers(String device) {
        Set<String> index = folded;
        if (index == null) {
            index = names.stream().map(HoldScope::fold).collect(Collectors.toUnmodifiableSet());
            folded = index;
        }
        return index.contains(HoldScope.fold(device));
    }

    @Override
    public String get(int index) {
        return names.get(index);
    }

    @Override
    public int size() {
        return names.size();
    }
}
