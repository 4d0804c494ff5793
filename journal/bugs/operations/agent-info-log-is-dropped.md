# Agents' INFO logs vanished

**Found by** a model, trying Hopmail as an operator would.

**How it showed.** A host printed only warnings, whatever `HOPMAIL_LOG` said.

**Cause.** The level was set for `dev.hopmail` alone.

**Fix.** It is the root's level. Only Hopmail's own libraries stay at WARN.

**Test.** The script.
