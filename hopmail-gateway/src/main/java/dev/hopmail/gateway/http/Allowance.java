package dev.hopmail.gateway.http;

import dev.hopmail.client.Problem;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** Bounds the memory of requests in progress, since a gateway shares its heap with a server's groups. */
public final class Allowance {
    private static final int TOTAL_BYTES = 128 << 20;
    /** Charged even without a body, which allows 4,096 requests at once. */
    private static final int LEAST_BYTES = 32 << 10;

    private final Semaphore bytes = new Semaphore(TOTAL_BYTES);

    /** Reserves room for a request whose body may be that large, or refuses it. */
    public Share admit(Context context, int bodyLimit) {
        long declared = context.req().getContentLengthLong();
        if (declared > bodyLimit) {
            throw tooLarge(bodyLimit);
        }
        boolean chunked = context.header("Transfer-Encoding") != null;
        int charge = Math.max(LEAST_BYTES, chunked ? bodyLimit : (int) declared);
        if (!bytes.tryAcquire(charge)) {
            throw HttpProblem.of(Problem.OVERLOADED, "this gateway has too many requests in progress; try again");
        }
        return new Share(context, bodyLimit, charge);
    }

    private static HttpProblem tooLarge(int limit) {
        return HttpProblem.ofStatus(413, "the body is over this route's limit of " + limit + " bytes");
    }

    /** One request's room. */
    public final class Share implements AutoCloseable {
        private final Context context;
        private final int limit;
        private final int charge;

        private Share(Context context, int limit, int charge) {
            this.context = context;
            this.limit = limit;
            this.charge = charge;
        }

        public byte[] readBody() {
            try {
                byte[] body = context.bodyInputStream().readNBytes(limit + 1);
                if (body.length > limit) {
                    throw tooLarge(limit);
                }
                return body;
            } catch (IOException e) {
                throw HttpProblem.invalid("the body did not arrive whole: " + e.getMessage());
            }
        }

        @Override
        public void close() {
            bytes.release(charge);
        }
    }
}
