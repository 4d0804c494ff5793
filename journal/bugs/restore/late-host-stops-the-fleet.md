# One host's key could stop a restored fleet

**Found by** a model that listed the known bugs of 0.7.0.

**How it showed.** A depot took any hold from any host, for as long as a restored era lasted.

**Cause.** Hosts hand in the holds that a backup lacks.

**Fix.** Once `restore` is released, a host's holds must cover that host, and are narrowed to its region. Narrowing to the host would turn one hold of a dark region into a thousand. A stolen key can still hold its own region until it is revoked.

**Test.** `RestoredHoldsTest`.

**Cost.** A late host's hold no longer covers other regions. They were switching without it already.
