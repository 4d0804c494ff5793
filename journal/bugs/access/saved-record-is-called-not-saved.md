# A record that was handled was called not saved

**Found by.** A model tester of 0.7.0.

**How it showed.** A source with a region's grant got 403 and `not-saved`. Its record had been handled, and had made the agent hop out of the region.

**Cause.** The client doubted a denial only for mail, orders and an admin's requests. A repeat of a source's record was denied after its first copy had been saved. Servers also sent records twice to a leader that they had only guessed, so one copy got two denials, and the client lost count.

**Fix.** A denial of any request that writes is final only if no copy is in doubt. No server copies such a request, except a lane's opening. That copy is marked, so its refusal comes as `CopyRefused`, which the client doubts. A Java source that has tried a record without an answer reports a later denial as `UNKNOWN`. The first fix changed only the client, and the script still failed in about half its runs. A trace showed four denials for three copies. The second fix stopped the copies of openings too, which slowed recovery from a leader's death: `QuickElectionTest` took 292 ms against a limit of 200, and a call in `MailScenariosTest` timed out.

**Test.** `faults/access/saved-record-is-called-not-saved`, and `EnvelopeTest`.

**Cost.** Such a call waits up to 2 s more, and ends as unknown. A record or a lane's closing that an election loses waits for its client's repeat. The copy [could still open a denied lane](denied-lane-opens.md).
