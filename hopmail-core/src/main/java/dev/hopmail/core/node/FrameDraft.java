package dev.hopmail.core.node;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Preencoded;

/** A frame that its sender writes as bytes, so that it takes no objects. It can be used again as soon as it is sent. */
public final class FrameDraft extends Preencoded implements Frame {
    private final Out bytes = new Out(1 << 10);
    private final Priority priority;
    private final boolean patient;
    private long orderKey;

    public FrameDraft(Priority priority, boolean patient) {
        this.priority = priority;
        this.patient = patient;
    }

    /** Starts a frame of the record with that tag. The caller writes its components. */
    public Out begin(int tag, long key) {
        orderKey = key;
        bytes.clear();
        bytes.writeByte(tag);
        return bytes;
    }

    /** For rare paths. */
    public Frame decode() {
        return Codec.of(Frame.class).decode(bytes.toBytes());
    }

    @Override
    protected void copyTo(Out out) {
        out.writeRaw(bytes.array(), 0, bytes.size());
    }

    @Override
    public boolean gathers() {
        return true;
    }

    @Override
    public boolean patient() {
        return patient;
    }

    /** Only mail is impatient. */
    @Override
    public boolean wantsAnswer() {
        return !patient;
    }

    @Override
    public Priority priority() {
        return priority;
    }

    @Override
    public long orderKey() {
        return orderKey;
    }
}
