# Two agents that answered each other one for one jammed

**Found by** a model, as tester under stress.

**How it showed.** For each of 300 small orders, a collector sent a filter 512 KiB, which came back at the same size. None
was done after 75 s.

**Cause.** Half of a mailbox is kept for the agent that its owner waits for, but the orders were saved already. They grew
into more than all four queues hold, and the replies that would have freed them stood behind the orders.

**Fix.** That of [rings](ring-of-three-jams.md), of which a pair is one. So is an agent that writes to itself.

**Test.** `RingsTest.aRingFinishesMoreOrdersThanItsQueuesHold`, with one and two members.

**Cost.** As for rings.
