# A hopping agent's mail for a missing name had no alert

**Found by** a model, as tester of the core.

**How it showed.** An agent that stayed under 2 s in each district never had `unknown-receiver`, though its mail waited for a misspelt name.

**Cause.** A depot raised the alert after it had asked five times for the name. That count was its leader's alone, and ended when the sender left.

**Fix.** The alert stands when the home has said that the name is missing and the mail has waited 2 s, by that count or by the oldest letter's age, which travels with it.
A letter that has waited for another reason, and then races its receiver's creation, now has the alert for a moment. What it says is true then.

**Test.** `CreationTest.mailForAMissingNameHasAnAlertThoughItsSenderNeverStays`, and `faults/mail/hopper-hides-unknown-receiver`.

**Cost.** After each hop between districts the alert is missing for one round trip to the home.
