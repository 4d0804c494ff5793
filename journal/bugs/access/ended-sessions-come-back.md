# Ended sessions came back

**Found by.** A model tester of 0.7.0.

**How it showed.** After `auth off`, the same settings made old tokens and certificates work again. This was K29.

**Cause.** A session was tied only to the settings' text.

**Fix.** From level 9 the roster dates the settings. The date is in the fingerprint, and a token whose `iat` is earlier, or missing, is refused.

**Test.** `faults/access/ended-sessions-come-back`, and `RightsTest` and `TokenReaderTest`.

**Cost.** One field. A provider whose clock is behind signs nobody on for that long after a change.
