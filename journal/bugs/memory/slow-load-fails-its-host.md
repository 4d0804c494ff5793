# A slow load failed its host

**Found by** a model tester of 0.7.0.

**How it showed.** An agent of 500 kB was loaded over 64 kbit/s with a queue of 4 s. The host was declared down, and the load began again.

**Cause.** TCP filled the line's queue, and a lost packet then stalled the link for longer than the host waits.

**Fix.** A new link gets 8 KiB of loads at once, and more only as its answers show that the line carries it (`host/LineProbe`). See [the design](../../products-of-limits.md).

**Test.** The script.

**Cost.** The first large load on each link takes about five more round trips. A line that narrows after it has proved wide is not paced.
