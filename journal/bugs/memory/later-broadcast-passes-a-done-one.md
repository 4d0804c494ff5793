# A later broadcast passed one that was done

**Found by** a model, as tester. 0.5.0 did not have it.

**How it showed.** While memory was short, "all-clear" was handled before a "storm" that had been `done`. Two runs of `hopmail send` changed places too.

**Cause.** [Other senders' mail passes a message that waits for room](agent-waits-for-room-that-it-would-free.md), and each courier and each run is a sender of its own.

**Fix.** Sources had an exception already, so the rule is replaced. Senders that go on under new names are kin, and nothing passes its own kin.

**Test.** `PassesTest.broadcastsKeepTheirOrderAndSoDoSendsFromACommandLine`, and the script.

**Cost.** A broadcast cannot free the room for which another waits. In a mailbox of over 64 MiB, neither it nor a `hopmail send` without `--lane` passes anything.
