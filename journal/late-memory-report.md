# A late report of memory

Open. Seed 5015 found it, at `3fcb98f6`. `LateMemoryReportTest` has the expected failure.

A server was restarted with a larger heap. A report of its former process, 5 s late, then replaced its new one at a depot's leader, which refused to open a lane with `OVERLOADED`.
The next report, within 2 s, ends that. The refusal loses nothing.

No fix was tried. Reports would need their sender's boot and a number, so that an older one could be dropped.
