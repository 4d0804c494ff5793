package dev.hopmail.gateway.http;

import dev.hopmail.core.client.Caller;
import io.javalin.http.Context;
import java.io.IOException;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.util.BufferUtil;

/**
 * Sees whether a request's caller has hung up, or may have given up while this process was frozen. Jetty itself does not
 * read a connection while its request is served.
 */
public final class CallerConnection implements Caller, AutoCloseable {
    private static final int MOST_TAKEN_BYTES = 1 << 20;

    private final Context context;
    private final EndPoint endPoint;
    private final FreezeWatch freezes;
    private boolean gone;
    /** What was read of later requests. */
    private int takenBytes;

    public CallerConnection(Context context) {
        this.context = context;
        ConnectionMetaData connection =
                ServletContextRequest.getServletContextRequest(context.req()).getConnectionMetaData();
        this.endPoint = connection.getConnection().getEndPoint();
        this.freezes = connection.getConnector().getBean(FreezeWatch.class);
    }

    /** The request's body must have been read. */
    @Override
    public synchronized boolean stillWaits() {
        try {
            // A hang-up may be behind pipelined requests.
            int read = 1;
            while (!gone && read > 0) {
                read = endPoint.fill(BufferUtil.allocate(4096));
                takenBytes += Math.max(0, read);
                gone = read < 0 || takenBytes > MOST_TAKEN_BYTES;
            }
        } catch (IOException _) {
            gone = true;
        }
        return !gone && !freezes.wasFrozen(endPoint);
    }

    /** Before the answer is sent. A caller repeats a pipelined request that a closed connection leaves unanswered. */
    @Override
    public synchronized void close() {
        gone = true;
        if (takenBytes > 0 || freezes.wasFrozen(endPoint)) {
            context.header("Connection", "close");
        }
    }
}
