# One stalled depot stopped a bridge's mail for all others

**Found by** a model, testing the bridges.

**How it showed.** With 50 MB for an agent of that depot, an agent elsewhere got nothing in 180 s.

**Cause.** Only refusals moved records to disk, and such a depot gives only timeouts.

**Fix.** A timeout counts as four refusals, if some home has lately answered. In an outage of the whole cluster the messages stay with their broker.

**Test.** `BridgeTest.recordsForAStalledDepot…`

**Cost.** With `--at-least-once`, a call that timed out and was saved all the same is repeated from disk.
