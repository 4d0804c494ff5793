# Large turns got other agents' mail refused

**Found by.** A model, as tester of load and memory; the manual had a caveat.

**How it showed.** With 16 agents writing turns of 8 MiB, up to 28 of 806 small questions got 429.

**Cause.** So much was proposed at once that the depot counted as overloaded.

**Fix.** [Large turns take turns](largest-turns-kill-servers.md), which keeps what is proposed under that line.

**Test.** The same.

**Cost.** The same.
