# A command that got no lease held a drain

**Found by** a model tester of the lease, which caused it, with the fault script of this name.

**How it showed.** A host with a round trip of 2.2 s sent no command, and its drain never ended.

**Cause.** Each lease of 2 s was over before it arrived. And an attempt that is put off counts as no failure, so the drain went on waiting.

**Fix.** Such a command now gets [a longer lease](upload-on-thin-line-expires-commands.md), and is sent. One that is put off for any reason counts as failing from its sixth attempt, for a drain or a hop as for the alert.

**Test.** `LeaseTest.aHostOnASlowLineWorksItsDevices` and `WrongClockTest.aHostThatCannotCheckItsClockCanBeDrained`.

**Cost.** None beyond that of the longer lease.
