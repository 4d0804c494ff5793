package dev.hopmail.gateway.http;

import io.javalin.http.Context;
import java.io.IOException;

/** Refuses a request whose body may still be on its way. */
final class Uploads {
    /** Twice the largest body that any route takes. */
    private static final int MOST_DISCARDED_BYTES = 128 << 20;

    private Uploads() {}

    /**
     * Answers at once, and then discards the rest of the body. Most clients read only when they have sent it all, and would see
     * a closed connection in place of the answer.
     */
    static void refuse(Context context, byte[] answer) {
        try {
            context.res().setContentLength(answer.length);
            context.res().getOutputStream().write(answer);
            context.res().flushBuffer();
            context.bodyInputStream().skipNBytes(MOST_DISCARDED_BYTES);
        } catch (IOException _) {
            // The body has ended, or its caller has hung up or never began it.
        }
    }
}
