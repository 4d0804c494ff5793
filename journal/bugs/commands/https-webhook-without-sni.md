# A webhook named without a dot sent no server name

**Found by.** A model, as tester of the fixes to connectors. It came with [the new client](lost-packet-acts-after-deadline.md).

**How it showed.** Behind a front that routes by name, every command to `https://scada/` was refused.

**Cause.** The JDK's engine names only a host that has a dot. Its HTTP client had made up for that.

**Fix.** `HttpPost` names any host that is no address.

**Test.** `WebhookBytesTest.aNameWithoutADotIsSentInTheHandshake`, which fails when the fix is taken out.

**Cost.** None.
