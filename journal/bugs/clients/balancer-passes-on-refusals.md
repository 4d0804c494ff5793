# Java gave up on a balancer that passed on refusals

**Found by.** It was a known bug of 0.7.0 (K60).

**How it showed.** Six refused connections ended `Hopmail.connect`, with most of its timeout left.

**Cause.** A count of failed dials stood for "nobody is there", which no count shows behind a balancer.

**Fix.** Any seed that a caller gives is tried until the timeout. Only the addresses in a cluster's own file are given up early.

**Test.** `faults/clients/balancer-passes-on-refusals`.

**Cost.** A wrong address or certificate takes the whole timeout to fail: 30 s in Java, and 10 s for a command with `--seeds`.
