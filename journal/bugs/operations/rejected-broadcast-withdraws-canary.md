# A broadcast that the old code rejected could withdraw a canary

**Found by** a model, as tester, by reading.

**How it showed.** In the simulator, an agent outside the share rejected broadcasts, and a sound canary was withdrawn.

**Cause.** A rejection counts if the share has the sender. A courier's name can fall in the share, though it runs no deployed code.

**Fix.** Couriers count as outside senders do.

**Test.** `CanaryTest.anOutsidersRejectionOfABroadcastIsNoHarm`.

**Cost.** None.
