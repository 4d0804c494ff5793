# Reaching the cluster over HTTP, and watching it

## A send that can be retried

HTTP callers retry, and a retry that doubles trips a breaker twice.

| Option | Verdict |
|---|---|
| An `Idempotency-Key` header | Keys must expire, and they give no order |
| The gateway numbers the mail | Its memory of numbers dies with it, just when the caller retries |
| **The caller names a lane and a number** | Chosen. The depot already decides this, so gateways keep nothing. |

There is no unnumbered send, since it would be the one that people copy. A batch is capped at the lane's window, so
that all of a retried batch is still recognised.

Wrong guess: that dropping white space made a retry's bytes equal. The same JSON with its keys in another order was
refused as `number-reused`, and some languages' maps have no stable order. Keys are now sorted.

## Browsers

Importing a client certificate and a private authority is too much for a first look. A cookie on `127.0.0.1` goes to
every port of that address. So `hopmail console` serves on loopback with the operator's own credentials, and trades a
one-time link for a bearer token that only its origin can read. Servers take certificates only, and refuse any request
from another origin, because a browser would present its certificate for those too.

The console's build is committed (30 KB), so that building Hopmail needs no Node.js.

## Watching must not slow the mail

Caching the status made viewers free, but each poll still held a depot's thread for one pass over its agents. One
caller sent mail back to back for 6 s, twice, with 40,000 agents a depot on a heavily loaded machine:

| Slowest six sends | Nobody watching | One status poll a second |
|---|---|---|
| One pass | 14 to 20 ms | 20 to 121 ms |
| Slices of 500 (a quieter moment) | 9 to 12 ms | 10 to 19 ms |

Listings paid for it, going from about 65 ms to 85 ms. Running totals would avoid the pass, but every rule that touches
a mailbox would have to keep them right.

What failed: fixed slices. On starved cores the pass outlasted the 1.5 s that status waits, and five working leaders
were shown as down. Slices now grow so that a pass ends in 200 ms.
