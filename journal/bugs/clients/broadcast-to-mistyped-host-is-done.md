# A broadcast to a mistyped host or type was done

**Found by.** A model tester of 0.5.0.

**How it showed.** It reached nobody, and used up its id.

**Cause.** Only the CLI checked the host, and nothing checked the type.

**Fix.** `Listing` checks the host for every front end. A broadcast that matches nobody is refused if its type is not deployed. A search by such a type still gives nobody.

**Test.** `BroadcastTest.aMistypedHostOrTypeIsRefusedAndLeavesTheIdFree`.

**Cost.** A search by an unknown host is now refused over HTTP and in Java too.
