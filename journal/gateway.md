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
a mailbox would have to keep them right. Status has [since gained them](in-place.md).

What failed: fixed slices. On starved cores the pass outlasted the 1.5 s that status waits, and five working leaders
were shown as down. Slices now grow so that a pass ends in 200 ms.

## The API's speed

Before 0.1.0, `scripts/time-api` took these from `hopmail up --hosts 30 --regions 5 --district-size 6`, with an agent that counts its
mail. Cluster and callers shared 16 cores of a Xeon VM with other heavy work, so expect better on a quiet machine. One
run each, after a warm-up; in its first minute the cluster was two to four times slower.

| | 100 agents | 200,000 agents |
|---|---|---|
| One send, p50 / p99 | 3.1 / 8.7 ms | 2.9 / 11 ms |
| A send and its reply | 6.7 / 16 ms | 5.4 / 14 ms |
| Inspecting an agent | 1.6 / 4.9 ms | 1.4 / 6.6 ms |
| A page of 100 agents | 3.4 / 8.8 ms | 85 / 126 ms |
| `/v1/status`, mostly from its cache | 0.4 / 2.4 ms | 0.3 / 3.8 ms |
| `/metrics` | 20 / 34 ms | 10 / 56 ms |
| 16 callers, one message a request | 1,200 messages/s | 1,000 messages/s |
| 16 callers, batches of 256 | 50,000 messages/s | 52,000 messages/s |

A listing passes over every agent, in all depots at once, so its time follows the largest depot (40,000 agents here).

## The console's speed

Also before 0.1.0. These are from headless Chromium without a GPU, on 16 cores of a Xeon VM that other work kept about 90% busy.

| Overview of | First drawn | Frames/s | Frame, p99 | Script | Heap |
|---|---|---|---|---|---|
| 30 hosts, 200,000 agents (real, 2 runs) | 1.4 to 1.7 s | 59 | 33 ms | 36 to 39 ms/s | 3 MiB |
| 5,000 hosts (synthetic, 3 runs) | 1.2 to 1.4 s | 57 to 58 | 50 to 67 ms | 34 ms/s | 10 MiB |
