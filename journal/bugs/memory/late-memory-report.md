# A late report of memory made a depot refuse work

**Found by** the simulator, on seed 5015 at `3fcb98f6`.

**How it showed.** A server was restarted with a larger heap. A report of its former process, 5 s late, replaced its new one at a depot's leader, which refused to open a lane with `OVERLOADED` until the next report.

**Cause.** Reports had no order.

**Fix.** A report carries its sender's time, and an older one does not replace one that was heard in the last 6 s. That bound is for a clock that is set back.

**Test.** `LateMemoryReportTest`, which holds the report back. It used to replay the seed, and so lost the fault with every change to the protocol.

**Cost.** One number in a frame that is sent every 2 s.
