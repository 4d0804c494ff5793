# A late copy of an order undid a rollback and a drain

**Found by** a model, as tester of leads from reading the code.

**How it showed.** Four orders left six audit entries, and the rolled-back version ran again.

**Cause.** A client repeats an order over a new link, and the old link may still deliver. The roster's orders had no token or count.

**Fix.** Each order has a token, and names the count of orders before it. The roster commits each one's fate, a refusal included, and remembers 256. The first design kept the count only in the leader's memory, which would have left every order in doubt across an election.

**Test.** `RosterOrdersTest`: `aLateCopyUndoesNeitherADrainNorARollback`, `aCopyThatComesAfterItsOrderIsForgottenDoesNothing` and `aRefusedOrderStaysRefusedWhenItsCauseHasGone`.

**Cost.** One more round trip for each order, and more when orders race. A new record in the roster's log. Not measured.
