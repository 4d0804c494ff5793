# A process that ran out of file descriptors ended

**Found by** a run with 200 servers, whose client had 1,200 sockets.

**Cause.** The failure to open a socket was thrown into the node that dialled, which took it for a bug and stopped. Hosts and servers did the same.

**Fix.** It is a failed dial, whose cause is logged. The node dials again as it would after any other. A listener already waited and tried again.

**Test.** `faults/operations/out-of-file-descriptors`.

A server that cannot open a file of its log waits and tries again, as `faults/operations/no-descriptors-for-log-files` shows. A client [closes idle links](../clients/client-keeps-every-socket.md).
