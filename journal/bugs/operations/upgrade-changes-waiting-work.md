# An upgrade from 0.2.0 changed work that waited

**Found by** a model, as tester of operators' tools.

**How it showed.** An agent worked another host's devices, a command that was never tried ended as unknown, an old one acted late, and mail that
lacked a primitive paused its agent.

**Cause.** 0.2.0 stored neither a command's host, its attempts nor its time, and read a missing primitive as zero.

**Fix.** [The full account](../../upgrading-unbound-agents.md) has the three fixes, and why the pause is right.

**Test.** `UnboundAgentsTest`. The script's check of the mail was replaced.

**Cost.** Such mail waits until its class is deployed with a default or a boxed field.
