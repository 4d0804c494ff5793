# Unknown outcomes delayed the emergency stop's answer

**Found by** a tester.

**How it showed.** With 70,000 to 80,000 unknown outcomes, a stop over HTTP took 3.5 to 5.2 s, and `hold add --all` said PENDING. With one pattern of devices' names, `hold add` computed for 40 s.

**Cause.** Each depot's answer listed every attempt, and it was asked twenty times a second until the hold was in force. Every other depot listed a shared connector's outcomes too.
The digits in a device's name could cancel those of its command's number in a record's hash, so all attempts fell into a few buckets.

**Fix.** At level 9, the answer to placing a hold names 1,000 attempts of each depot, those under way first, and counts the rest. A listing still has all.
Of the outcomes that have no host, other depots name 1,000, and those at devices that are held by name. Attempts and unknown outcomes are hashed by their ids.
`hold list` prints a long list of attempts once, however many holds cover them.

**Test.** `ManyUnknownOutcomesTest`, and the script `whole-fleet-at-its-limits`.

**Cost.** `HoldStatus` and a depot's answer have a new count. While a depot is silent, the list of its shared connectors' outcomes, which is marked as incomplete then, is shorter.
