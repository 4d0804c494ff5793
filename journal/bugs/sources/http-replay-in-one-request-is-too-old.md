# A whole replay in one HTTP request was too old

**Found by.** A model, as tester.

**How it showed.** Of 100 saved records with no time, posted again in one request, the 37 before one of 3 MB were `too-old`. Busy cores did the same to small records.

**Cause.** The gateway handed over each record as soon as it had its digest. A replay in one request ends after 20 ms with no record, so any pause of that thread cut it short.

**Fix.** `sendTogether` prepares all of a request's records, and queues them in one step of the client's thread. The lull can begin only after an agent's last.

**Test.** `faults/sources/http-replay-in-one-request-is-too-old`, which runs on every commit.

**Cost.** A request's first record waits for the digest of its last.
