# Two processes under one host's name starved its agents

**Found by** a model, as tester of the link between hosts and depots.

**How it showed.** None of three messages was applied in 70 s, while `status` said healthy.

**Cause.** Each new link under the name replaced the current one, and each new session fenced every running turn.

**Fix.** A beat carries a number that is drawn at each start. A depot refuses another process while it hears the present one, and raises `duplicate-host`. `hopmail host` also locks its data folder, so the usual slip is refused at the start. Letting the newer process win was not taken: it needs a memory of replaced ones, which a restarted server lacks.

**Test.** `DuplicateHostTest`, and `DeployedCodeTest.aRunningHostKeepsASecondProcessOutOfItsFolder`.

**Cost.** A host that returns from a power cut within 0.8 s waits out that time. A frozen host must be killed before it can be started again on the same folder.
