package dev.hopmail.core.parcel;

import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.node.Invariant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The replicated sending ends of a group's channels. A parcel stays until its target has committed it. */
public final class Outbound {
    private final Map<Integer, Long> issued = new TreeMap<>();
    private final Map<Parcel.Id, Parcel> parcels = new LinkedHashMap<>();
    private final Map<Parcel.Id, Backlog> backlogs = new LinkedHashMap<>();
    private long footprint;
    private long departures;

    public Parcel put(int target, Cargo cargo) {
        Parcel parcel = new Parcel(new Parcel.Id(target, issued.merge(target, 1L, Long::sum)), cargo);
        departures++;
        restore(parcel);
        return parcel;
    }

    /** The same for an agent with that backlog, which it takes over. */
    public Parcel put(int target, Cargo cargo, Backlog backlog) {
        Parcel parcel = put(target, cargo);
        restore(parcel.id(), backlog);
        return parcel;
    }

    /** Null if that parcel has none. */
    public @Nullable Backlog backlog(Parcel.Id id) {
        return backlogs.get(id);
    }

    /** For a snapshot, which must release each. */
    public void copyBacklogs(BiConsumer<Parcel.Id, Backlog> action) {
        backlogs.forEach((id, backlog) -> action.accept(id, backlog.copy()));
    }

    public void landed(Parcel.Id id) {
        Backlog backlog = backlogs.remove(id);
        if (backlog != null) {
            backlog.release();
        }
        Parcel parcel = parcels.remove(id);
        footprint -= parcel == null ? 0 : parcel.cargo().footprint();
    }

    /** Without the backlogs, which their store counts. */
    public long footprint() {
        return footprint;
    }

    boolean has(Parcel.Id id) {
        return parcels.containsKey(id);
    }

    public Collection<Parcel> parcels() {
        return parcels.values();
    }

    /** The names of the agents in its parcels. */
    public List<String> agents() {
        return parcels.values().stream().map(parcel -> parcel.cargo().name()).toList();
    }

    /** How many parcels it has ever been given. */
    public long departures() {
        return departures;
    }

    /** The last number used on that channel. */
    public long issuedTo(int target) {
        return issued.getOrDefault(target, 0L);
    }

    /** The last number used on each channel, for a snapshot. */
    public Map<Integer, Long> issued() {
        return new TreeMap<>(issued);
    }

    public void clear() {
        issued.clear();
        parcels.clear();
        backlogs.values().forEach(Backlog::release);
        backlogs.clear();
        footprint = 0;
        departures = 0;
    }

    public void restore(Map<Integer, Long> numbers) {
        issued.putAll(numbers);
        departures = issued.values().stream().mapToLong(Long::longValue).sum();
    }

    public void restore(Parcel.Id id, Backlog backlog) {
        Invariant.check(backlog.size() == 0 || backlogs.put(id, backlog) == null, "a parcel has one backlog");
    }

    /** Adds to the backlog of a parcel, which may itself come later. */
    public void restore(Parcel.Id id, Backlog.Piece more, MailStore store) {
        backlogs.computeIfAbsent(id, _ -> new Backlog(store)).add(more);
    }

    public void restore(Parcel parcel) {
        parcels.put(parcel.id(), parcel);
        footprint += parcel.cargo().footprint();
    }
}
