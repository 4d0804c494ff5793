package dev.hopmail.core.parcel;

/**
 * A place in a parcel, which means the same to every member of either group. So whoever leads can go on from it.
 *
 * @param item how many of the parcel's items lie before it
 * @param offset how many bytes of the next item do
 */
public record Position(long item, int offset) {
    public static final Position START = new Position(0, 0);
    public static final Position END = new Position(-1, 0);

    public boolean isEnd() {
        return item < 0;
    }

    public boolean before(Position other) {
        return item == other.item ? offset < other.offset : Long.compareUnsigned(item, other.item) < 0;
    }
}
