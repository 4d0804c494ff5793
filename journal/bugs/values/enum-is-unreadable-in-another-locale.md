# An enum could not be read on a host with another locale

**Found by** a model that tested 0.5.0.

**How it showed.** A label that formats a number was `11.0 kV` on one host and `11,0 kV` on the next, where the agent was paused.

**Cause.** That of [the changed label](enum-label-changes-stored-constant.md).

**Fix.** The same.

**Test.** `EnumLabelsTest.aConstantIsReadAsItWasWritten`, and the script.

**Cost.** Nothing more.
