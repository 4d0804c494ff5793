# Unused bytes of the spill file held the agent that was draining it

**Found by** `WaitsEndTest` and `DiskQuotaTest`.

**How it showed.** A forwarder with 21 MiB in its mailbox waited for good, because its file took 30 MiB of a quota of 32. Beside a cascade that had come to rest
at 45 MiB of 48, a bystander's timer could not send 50 KB.

**Cause.** The quota counts the whole file, of which a third could be unused. Cached mail also spills after its producers have stopped. Either passed the
fifteen sixteenths at which even an agent with no waiting mail was held.

**Fix.** Past half of the quota, the file is tidied until only a ninth is unused. An agent whose mail is being taken may use all but a sixty-fourth of the quota.
Timers stop a little past the line at which the disk is short, where they could stop just before it, with no `disk-quota` alert.
