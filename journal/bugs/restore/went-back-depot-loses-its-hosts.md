# The manual said that a depot which went back goes on serving

**Found by** a model, as tester of restore and upgrade.

**How it showed.** Servers started on images without the steps of a restore, and the depot had had elections since. The `went-back` alert stood and mail was saved, but every host that had kept running was down.

**Cause.** A host ignores a leader of a lower term than it has seen, as it must for a deposed one. The manual and the alert did not say so.

**Fix.** Both now do. **The behaviour is unchanged.** The host could have dropped its copies and its term on its leader's verdict. It would then run the lost work again, and operate devices twice, with no operator's word,
which is what a hold exists to prevent. The manual's step ends the wait, as does restarting the host.

The tester's script expected mail to be handled at once. It now expects the alert to say that it may not be, and the mail to be handled after the restart. Two other models found that weaker, so the original stays among the known issues, as `went-back-depot-stops-its-hosts`.

**Test.** `WitnessTest.aHostThatHasSeenLaterTermsWaitsUntilItIsRestartedAndTheAlertSaysSo`. Only its check of the alert's words depends on the fix.

**Cost.** None.

Such a depot [now halts](group-that-went-back-goes-on.md), and that test and this script are gone.
