# A host that could not load a deploy was called healthy

**Found by** a model, as tester of the operator's tools.

**How it showed.** A host could not write its temporary folder. After a deploy its agents ran the old code, one that hopped there handled no mail, and `status` was healthy.

**Cause.** The host logged each failed fetch and tried again, but told no depot.

**Fix.** Its beats say how long it has waited for code, and at 60 s its depot raises `code-late`. The host still runs no arrival, since old code may not read its state. The console now links this alert to its host, and `duplicate-host` and `went-back` too.

**Test.** `DeployOrderTest.aHostThatCannotLoadADeployHasAnAlertUntilItCan`. The simulator can now hold a host's code back.

**Cost.** One number in each beat.
