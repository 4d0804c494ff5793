# A server that was cut off refused a good token

**Found by.** Reading the code. It was a known issue.

**How it showed.** Sign-on was turned on, or changed, during the cut. That server answered 401, which ends `hopmail login` and the console's session.

**Cause.** It went by the settings in its own map.

**Fix.** It asks the roster before it refuses a token or a session, and answers 503 `rights-unknown` if it cannot. A token that has expired, or is no JWT, still gets 401 at once.

**Test.** `faults/access/cut-off-server-refuses-a-new-token`, with and without `--changed`. Both failed before.

**Cost.** A call to the roster for each refusal, which callers share. While the roster is stalled, a forged token gets 503 after 2 s.
