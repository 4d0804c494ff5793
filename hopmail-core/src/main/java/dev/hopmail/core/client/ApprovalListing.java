package dev.hopmail.core.client;

import dev.hopmail.client.ApprovalRequest;
import dev.hopmail.client.ApprovalRequests;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks every depot which commands wait for approval. Their deadlines run, so a silent depot holds up the others only briefly. */
final class ApprovalListing {
    private static final long PATIENCE_NANOS = 3_000_000_000L;

    private final List<ApprovalRequest> found = new ArrayList<>();
    private boolean complete = true;

    private ApprovalListing() {}

    /** On the client's thread only. */
    static CompletableFuture<ApprovalRequests> take(Calls calls) {
        ApprovalListing listing = new ApprovalListing();
        return calls.topology()
                .thenCompose(topology -> Futures.forEach(topology.usedDepots(), depot -> listing.ask(calls, depot)))
                .thenApply(_ -> listing.result());
    }

    private CompletableFuture<Void> ask(Calls calls, int depot) {
        return calls.start(new Attempt(new Attempt.Leader(depot), new ServerRequest.ListApprovals(), PATIENCE_NANOS))
                .handle((answer, thrown) -> {
                    if (answer instanceof ServerAnswer.Approvals(ApprovalRequests part)) {
                        found.addAll(part.requests());
                        complete &= part.complete();
                    } else if (List.of(Problem.TIMEOUT, Problem.HALTED)
                            .contains(Calls.cause(thrown).problem())) {
                        complete = false;
                    } else {
                        throw Calls.cause(thrown);
                    }
                    return answer;
                })
                .thenAccept(_ -> {});
    }

    /** An agent that hops may have been seen in two depots. */
    private ApprovalRequests result() {
        Set<String> seen = new HashSet<>();
        return new ApprovalRequests(
                found.stream()
                        .filter(request -> seen.add(request.effect()))
                        .sorted(Comparator.comparing(ApprovalRequest::deadline))
                        .toList(),
                complete);
    }
}
