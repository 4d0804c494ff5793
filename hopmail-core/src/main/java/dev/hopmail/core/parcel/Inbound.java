package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.MailStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated receiving ends of a depot's channels. It never refuses a parcel, and never takes one twice. */
public final class Inbound {
    /** Which of one channel's numbers have landed: all up to {@code low}, and a set, as small parcels overtake big ones. */
    public record Landed(int source, long low, List<Long> above) {
        public boolean has(long number) {
            return number <= low || above.contains(number);
        }
    }

    /** For a snapshot: the next fragment of a parcel that has come as far as {@code next}. */
    public record Kept(Parcel.Id id, int format, Position next, Fragment fragment) {}

    /** For a snapshot: more of the backlog of such a parcel. */
    public record KeptMail(Parcel.Id id, int format, Backlog.Piece piece) {}

    private static final class Channel {
        long low;
        final NavigableSet<Long> above = new TreeSet<>();
    }

    public final OldPieces old = new OldPieces();

    private final Map<Integer, Channel> channels = new TreeMap<>();
    private final Map<Parcel.Id, Arriving> arriving = new LinkedHashMap<>();
    private final MailStore store;

    public Inbound(MailStore store) {
        this.store = store;
    }

    /** Where the next piece of that parcel must begin, or its end if it has landed. */
    public Position have(Parcel.Id id) {
        return have(id, Codec.FIRST_LEVEL);
    }

    /** An upgraded source cuts its parcel into other bytes, so pieces of another format count for nothing. */
    private Position have(Parcel.Id id, int format) {
        Channel channel = channels.get(id.group());
        if (channel != null && (id.number() <= channel.low || channel.above.contains(id.number()))) {
            return Position.END;
        }
        Arriving begun = arriving.get(id);
        return begun == null || begun.format != format ? Position.START : begun.next;
    }

    /** Takes a piece if it is the next, and gives the parcel if that completes it. That may borrow from the piece. */
    public @Nullable Arriving add(int source, ParcelFrame.Piece piece) {
        Parcel.Id id = new Parcel.Id(source, piece.number());
        if (!piece.from().equals(have(id, piece.format()))) {
            return null;
        }
        if (piece.from().equals(Position.START)) {
            old.begun().remove(id);
            Arriving outdated = arriving.put(id, new Arriving(piece.format(), store));
            if (outdated != null) {
                outdated.backlog.release();
            }
        }
        Arriving parcel = Objects.requireNonNull(arriving.get(id));
        piece.fragments().forEach(fragment -> parcel.add(fragment, piece.to().isEnd()));
        parcel.next = piece.to();
        if (!piece.to().isEnd()) {
            return null;
        }
        noteLanded(id);
        return parcel;
    }

    /** The same for a piece in an old log. */
    public @Nullable Arriving add(int source, OldPieces.Piece piece) {
        Parcel.Id id = new Parcel.Id(source, piece.number());
        Slice whole = have(id).isEnd() ? null : old.add(id, piece);
        if (whole == null) {
            return null;
        }
        old.begun().remove(id);
        noteLanded(id);
        Arriving parcel = new Arriving(piece.format(), store);
        parcel.add(new Fragment(false, whole.length(), whole), true);
        return parcel;
    }

    private void noteLanded(Parcel.Id id) {
        arriving.remove(id);
        Channel channel = channels.computeIfAbsent(id.group(), _ -> new Channel());
        channel.above.add(id.number());
        while (channel.above.remove(channel.low + 1)) {
            channel.low++;
        }
    }

    /** The highest number of which it has any piece. */
    public long takenFrom(int source) {
        Channel channel = channels.get(source);
        long highest = channel == null ? 0 : channel.above.isEmpty() ? channel.low : channel.above.last();
        return Stream.concat(arriving.keySet().stream(), old.begun().stream())
                .filter(begun -> begun.group() == source)
                .map(Parcel.Id::number)
                .reduce(highest, Math::max);
    }

    public List<Landed> landed() {
        List<Landed> all = new ArrayList<>();
        channels.forEach((source, channel) -> all.add(new Landed(source, channel.low, List.copyOf(channel.above))));
        return all;
    }

    /** One for each part, in order, so that a snapshot need not copy a whole parcel. */
    public List<Kept> kept() {
        List<Kept> all = new ArrayList<>();
        arriving.forEach((id, parcel) ->
                parcel.fragments().forEach(fragment -> all.add(new Kept(id, parcel.format, parcel.next, fragment))));
        return all;
    }

    /** Gives a copy of each backlog so far, with the way to keep its pieces. */
    public void copyBacklogs(BiConsumer<Backlog, Function<Backlog.Piece, KeptMail>> action) {
        arriving.forEach((id, parcel) -> {
            int format = parcel.format;
            action.accept(parcel.backlog.copy(), piece -> new KeptMail(id, format, piece));
        });
    }

    /** The footprint of the backlog that has come of that parcel, spilled or not. */
    public long backlogOf(Parcel.Id id) {
        Arriving parcel = arriving.get(id);
        return parcel == null ? 0 : parcel.backlog.footprint();
    }

    public void clear() {
        arriving.values().forEach(parcel -> parcel.backlog.release());
        channels.clear();
        arriving.clear();
        old.begun().clear();
    }

    public void restore(Landed landed) {
        Channel channel = channels.computeIfAbsent(landed.source(), _ -> new Channel());
        channel.low = landed.low();
        channel.above.addAll(landed.above());
    }

    public void restore(Kept kept) {
        Arriving parcel = arriving.computeIfAbsent(kept.id(), _ -> new Arriving(kept.format(), store));
        parcel.next = kept.next();
        parcel.add(kept.fragment(), false);
    }

    public void restore(KeptMail kept) {
        arriving.computeIfAbsent(kept.id(), _ -> new Arriving(kept.format(), store))
                .backlog
                .add(kept.piece());
    }

    /** Few parcels have partly landed. */
    public long footprint() {
        return old.footprint()
                + (arriving.isEmpty()
                        ? 0
                        : arriving.values().stream()
                                .mapToLong(Arriving::footprint)
                                .sum());
    }
}
