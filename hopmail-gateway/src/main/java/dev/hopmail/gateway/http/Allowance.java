package dev.hopmail.gateway.http;

import dev.hopmail.client.Problem;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the memory of requests in progress, since a gateway shares its heap with a server's groups. A body is charged as
 * it arrives, so a slow upload holds only what it has sent.
 */
public final class Allowance {
    /** Charged even without a body, which allows 4,096 requests at once. */
    private static final int LEAST_BYTES = 32 << 10;

    private static final int PART_BYTES = 8 << 10;

    private final long sharedBytes;
    private final Map<String, Long> byCaller = new HashMap<>();
    private long usedBytes;

    /** An eighth of the heap, but always enough for the largest bundle. */
    public Allowance() {
        this(Math.clamp(Runtime.getRuntime().maxMemory() / 8, 72 << 20, 128 << 20));
    }

    Allowance(long sharedBytes) {
        this.sharedBytes = sharedBytes;
    }

    /** Admits a request whose body may be that large, or refuses it. */
    public Share admit(Context context, String caller, int bodyLimit) {
        long declared = context.req().getContentLengthLong();
        if (declared > bodyLimit) {
            throw tooLarge(bodyLimit);
        }
        // Refused now if it is unlikely to fit, rather than halfway through its upload.
        requireRoom(caller, declared);
        Share share = new Share(context, caller, bodyLimit);
        share.cover(LEAST_BYTES);
        return share;
    }

    /** Past the shared room, half as much again is kept for callers that hold little, so that none can shut out another. */
    private synchronized void requireRoom(String caller, long bytes) {
        boolean modest = byCaller.getOrDefault(caller, 0L) + bytes <= sharedBytes / 8;
        if (usedBytes + bytes > (modest ? sharedBytes * 3 / 2 : sharedBytes)) {
            throw HttpProblem.of(Problem.OVERLOADED, "this gateway has too many requests in progress; try again");
        }
    }

    private synchronized void change(String caller, long bytes) {
        if (bytes > 0) {
            requireRoom(caller, bytes);
        }
        usedBytes += bytes;
        byCaller.merge(caller, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }

    private static HttpProblem tooLarge(int limit) {
        return HttpProblem.ofStatus(413, "the body is over this route's limit of " + limit + " bytes");
    }

    /** One request's room. */
    public final class Share implements AutoCloseable {
        private final Context context;
        private final String caller;
        private final int limit;
        private long charge;

        private Share(Context context, String caller, int limit) {
            this.context = context;
            this.caller = caller;
            this.limit = limit;
        }

        /** Raises its charge to that much, or refuses the request. */
        public synchronized void cover(long bytes) {
            if (bytes > charge) {
                change(caller, bytes - charge);
                charge = bytes;
            }
        }

        /** Runs {@code check} as the body comes in, and again at its end. */
        public byte[] readBody(Runnable check) {
            List<byte[]> parts = new ArrayList<>();
            ByteBuffer body = ByteBuffer.allocate(readParts(parts::add, check));
            parts.forEach(body::put);
            return body.array();
        }

        /** The same without holding it. It is charged all the same, which bounds the disk that uploads take. */
        public void copyBody(OutputStream out, Runnable check) {
            readParts(
                    part -> {
                        try {
                            out.write(part);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    },
                    check);
        }

        private int readParts(Consumer<byte[]> take, Runnable check) {
            int size = 0;
            try {
                InputStream in = context.bodyInputStream();
                byte[] part;
                do {
                    part = in.readNBytes(PART_BYTES);
                    check.run();
                    size += part.length;
                    if (size > limit) {
                        throw tooLarge(limit);
                    }
                    cover(size);
                    take.accept(part);
                } while (part.length == PART_BYTES);
            } catch (IOException e) {
                // The line's fault and not the request's, so it may be repeated.
                context.header("Connection", "close");
                throw HttpProblem.ofStatus(408, "the body did not arrive whole, so send it again: " + e.getMessage());
            }
            return size;
        }

        /** A caller that is still writing would otherwise see its connection reset, and not the refusal. */
        public void discardBody() {
            try {
                context.bodyInputStream().skipNBytes(limit);
            } catch (IOException _) {
                // It ended sooner.
            }
        }

        @Override
        public synchronized void close() {
            change(caller, -charge);
        }
    }
}
