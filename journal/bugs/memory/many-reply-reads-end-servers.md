# Many reads of one large reply ended two servers

**Found by.** A model, as tester of access.

**How it showed.** 200 requests at once for a reply of 4 MB ended the gateway's server and the depot's leader.

**Cause.** Only answers with state waited for room on their link. The gateway charged nothing for an answer.

**Fix.** Large replies, failures, diagnoses and lists of lanes or effects wait for room too, and their callers ask again. The gateway charges a reply, a failure, a diagnosis or a state as it arrives, and drops it with 429 if there is no room. Reserving room before asking would have allowed only 18 waits for replies at once.

**Test.** `LargeReadTest.largeRepliesAndFailuresLeaveNoFasterThanTheirReaderTakesThem`.

**Cost.** A reader of many large answers waits for its own repeats, or gets 429.
