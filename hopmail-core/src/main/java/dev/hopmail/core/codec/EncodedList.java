package dev.hopmail.core.codec;

import java.util.AbstractList;
import java.util.Objects;

/**
 * A list that encodes each element as it is added and keeps only the bytes, so that sending it is one copy. Later
 * changes to an element's arrays do not reach it. Reading it is slow.
 */
public final class EncodedList<T> extends AbstractList<T> {
    private final Codec<T> codec;
    private final Out bytes;
    private int size;

    public EncodedList(Codec<T> codec, int capacityBytes) {
        this.codec = codec;
        this.bytes = new Out(capacityBytes);
    }

    @Override
    public boolean add(T element) {
        int start = bytes.size();
        try {
            codec.write(bytes, element);
        } catch (Throwable failure) {
            // A caller that carries on, as after a stack overflow, must not be left with half an element.
            bytes.resize(start);
            throw failure;
        }
        size++;
        return true;
    }

    @Override
    public T get(int index) {
        In in = new In(bytes.array(), 0, bytes.size());
        for (int before = Objects.checkIndex(index, size); before > 0; before--) {
            codec.read(in);
        }
        return codec.read(in);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void clear() {
        size = 0;
        bytes.clear();
    }

    public int capacityBytes() {
        return bytes.array().length;
    }

    void copyTo(Out out) {
        out.writeRaw(bytes.array(), 0, bytes.size());
    }
}
