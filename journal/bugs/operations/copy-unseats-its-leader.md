# A copy's own queue unseated its leader

**Found by.** A model, as tester of 0.7.0.

**How it showed.** An emptied server was sent 115 MB of a 70 MB depot in 80 s, and still had no copy. The lead had moved five times.

**Cause.** A queue on a line was excused only if the server's logs had grown. A copy fills the line and grows no log.

**Fix.** Both ends excuse their queues while a member that is new or was away is copied. That ends when the copy stalls for 30 s, or a round of it no longer halves what the member lacks. A first fix counted copied bytes as load. It passed the script and failed the simulated story, whose entries of 900 kB leave in bursts 7 s apart.

**Test.** `faults/operations/copy-unseats-its-leader`, and `LongCopyTest`, which had seven terms before and has one.

**Cost.** A line that really turns slow during a copy is noticed only afterwards. A backup's reads are not counted.
