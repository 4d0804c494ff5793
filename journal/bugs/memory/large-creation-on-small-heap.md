# A large creation on a small heap was sent each second, or stuck unseen

**Found by** a model, reading the code.

**How it showed.** With a budget of 10 MiB, a refused creation of 3 MB crossed the network 64 times in a minute, outside any credit.
With 14 MiB it landed on a draining host, where it may not run. No other depot had room for it, and there was no alert.

**Cause.** A home keeps nothing of a creation that it refuses, so its sender asks again with a whole copy. And `unseated` was raised only for hosts that are down.

**Fix.** A creation of 16 KiB or more is repeated only with credit, after 1 s and then twice as long each time, up to 16 s. A newcomer that has waited 10 s on a draining host raises `unseated`.
Letting it run there was rejected, since [that host may have been called safe](../commands/new-agent-acts-on-drained-host.md).

**Test.** `LargeCreationTest`.

**Cost.** Such a creation may go on waiting for 16 s after room has appeared.
