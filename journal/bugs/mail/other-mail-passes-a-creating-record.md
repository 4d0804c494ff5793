# Other mail passed the record that created its agent

**Found by.** It was a known exception to the promise. A model tester of 0.5.0 wrote the script.

**How it showed.** Mail waited for 200 names, and a source's records then created them. Most handled the waiting mail first.

**Cause.** The home created the agent empty, and sent the record after it.

**Fix.** From level 7 the source's call goes in the agent's parcel. The entry that lands the agent also saves the records and answers
the call, so their receipts still say `saved`. A record that must follow an unsaved one creates nothing.

An agent's creating message had [a fault of the same kind](other-mail-passes-a-creating-message.md).

**Test.** `FirstMessageTest.mailThatWaitedForTheNameDoesNotPassASourcesRecord` and `aRecordThatMustFollowAnotherCreatesNothing`.

**Cost.** A field at level 7. A new agent's first batch passes through its home's log.
