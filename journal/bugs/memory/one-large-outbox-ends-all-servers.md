# One agent's outbox ended all servers, and again at each start

**Found by.** A model, as tester of mail.

**How it showed.** 343 MiB waited in one outbox, on 1 GiB heaps.

**Cause.** Nothing bounded an agent's mail in all, and a snapshot encoded each agent whole, at 2.5 times its size.

**Fix.** A snapshot writes an agent over 1 MiB in parts (`AgentParts`), so what 0.3.0 accepted can be written too. A turn waits that would take an agent past 256 MiB besides its state. The limit leaves state out, since millions of small values within 64 MiB count as more than that. An agent's effects and replies, and a parcel, [were cut up later](waiting-commands-end-servers.md).

**Test.** `LargeSnapshotTest.aLargeAgentIsWrittenInPartsAndComesBackTheSame`, `TransitTest.oneAgentsWaitingMailHasALimit`.

**Cost.** A new limit, and a new kind of item in snapshots of format 4.
