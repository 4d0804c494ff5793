# A client of a large cluster ran out of open files

**Found by.** A run with 200 servers.

**How it showed.** The client logged "Too many open files", and calls that needed another socket timed out.

**Cause.** It kept a link to each member that it had ever called.

**Fix.** A process's nodes share half of its limit on open files. Past its share, or 32 if that is more, a client closes the links that have been idle longest. It keeps those on which a call waits, and those of a backup. A dial that fails meanwhile is repeated.

**Test.** `IdleLinesTest`.

**Cost.** Handshakes, for a client that uses more members in turn than its share.
