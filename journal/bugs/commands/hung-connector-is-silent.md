# A connector that never answered held its agent in silence

**Found by** a model, as tester.

**How it showed.** A connector lost one answer, so its future never completed. A read outlived its deadline and held its agent's hop for good. A
command had neither an outcome nor an alert.

**Cause.** Only the connector could end an attempt that was under way.

**Fix.** The depot expires a read 5 s after its deadline. A command must keep its true outcome, so it raises `failing-effect` then, or after a minute
under way. Restarting the host ends the attempt.

**Test.** `CommandDoubtTest.aReadThatIsNeverAnsweredExpiresAndLetsItsAgentHop` and `aCommandThatIsNeverAnsweredRaisesAnAlertAndKeepsItsTrueOutcome`.

**Cost.** The leader looks once a second at each agent with an attempt under way. Not measured.
