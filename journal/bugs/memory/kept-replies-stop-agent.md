# Replies that were read long ago stopped their agent for good

**Found by** a model, as tester of the core. It came with [the limit on one agent](one-large-outbox-ends-all-servers.md).

**How it showed.** Forty clients asked one agent questions with answers of 32 KB. After about 8,350 it stopped with `memory-held`, while memory was not short.

**Cause.** Each lane keeps up to 8 MiB of replies, which count toward the agent's 256 MiB. Only a later turn or message frees one.

**Fix.** All of an agent's lanes keep 64 MiB of replies. Past that, the oldest are forgotten, but only in lanes that have more than an equal share (`KeptReplies`). Leaving replies out of the limit would only have moved the stop to the server's budget.

**Test.** `LaneSharingTest.repliesThatManyLanesRememberDoNotStopTheirAgentOrCostALightLaneItsOwn`.

**Cost.** With over eight lanes that each hold megabytes of replies, a late reader gets `TOO_OLD` sooner than in 0.3.0. A rule of format 4.
