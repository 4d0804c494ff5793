package dev.hopmail.core.parcel;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The replicated sending ends of a group's channels. A parcel stays until its target has committed it. */
public final class Outbound {
    private final Map<Integer, Long> issued = new TreeMap<>();
    private final Map<Parcel.Id, Parcel> parcels = new LinkedHashMap<>();
    private long footprint;
    private long departures;

    public Parcel put(int target, Cargo cargo) {
        Parcel parcel = new Parcel(new Parcel.Id(target, issued.merge(target, 1L, Long::sum)), cargo);
        departures++;
        restore(parcel);
        return parcel;
    }

    public void landed(Parcel.Id id) {
        Parcel parcel = parcels.remove(id);
        footprint -= parcel == null ? 0 : parcel.cargo().footprint();
    }

    public long footprint() {
        return footprint;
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
        footprint = 0;
        departures = 0;
    }

    public void restore(Map<Integer, Long> numbers) {
        issued.putAll(numbers);
        departures = issued.values().stream().mapToLong(Long::longValue).sum();
    }

    public void restore(Parcel parcel) {
        parcels.put(parcel.id(), parcel);
        footprint += parcel.cargo().footprint();
    }
}
