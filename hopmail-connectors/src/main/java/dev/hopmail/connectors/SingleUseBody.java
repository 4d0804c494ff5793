package dev.hopmail.connectors;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** A request's body that fails a late or second attempt to send it, however the HTTP client is configured. */
final class SingleUseBody implements HttpRequest.BodyPublisher {
    private final HttpRequest.BodyPublisher content;
    private final BooleanSupplier late;
    private final AtomicBoolean taken = new AtomicBoolean();

    SingleUseBody(byte[] bytes, BooleanSupplier late) {
        this.late = late;
        content = HttpRequest.BodyPublishers.ofByteArray(bytes);
    }

    /** Returns true if the body has not been sent, and then it never will be. */
    boolean withhold() {
        return taken.compareAndSet(false, true);
    }

    @Override
    public long contentLength() {
        return content.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
        if (!late.getAsBoolean() && taken.compareAndSet(false, true)) {
            content.subscribe(subscriber);
        } else {
            SubmissionPublisher<ByteBuffer> refusal = new SubmissionPublisher<>();
            refusal.closeExceptionally(new IOException("no answer, and the command is never sent twice or late"));
            refusal.subscribe(subscriber);
        }
    }
}
