# The MQTT bridge kept its own repeats as dead letters

**Found by** a model, fixing the bridges.

**How it showed.** On a crowded machine, one batch of 256 among 80,000 messages was applied once, and also listed as `repeated`.

**Cause.** The client had repeated a call whose answer was late. The bridge took each duplicate without the DUP flag for the publisher's.

**Fix.** A duplicate above a position that this run has saved is the bridge's own. A run's first batch for an agent can still be listed, as `"acted":"maybe"`.

**Test.** `BridgeTest.theClientsOwnRepeat…`

**Cost.** None.
