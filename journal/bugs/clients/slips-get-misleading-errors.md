# Two slips got misleading errors

**Found by.** A model, as a new user of 0.7.0.

**How it showed.** The HTTPS port gave "a frame of 1213486160 bytes is over the limit". An agent whose type a rollback had dropped was paused with "this host has no agent type, only []".

**Cause.** The first read "HTTP" as a length. The second listed only the built-in types.

**Fix.** Each names its cause. The manual says that a rollback may drop a type.

**Test.** `faults/clients/slips-get-misleading-errors`.

**Cost.** None.
