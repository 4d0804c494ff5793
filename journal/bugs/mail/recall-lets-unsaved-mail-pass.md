# A recall of a long outbox let the rest of it be sent

**Found by** a model that tested 0.5.0.

**How it showed.** Of 24,000 recalled messages the receiver handled 1 to 640 and 4,225 to 24,000.

**Cause.** A recall bars and returns mail in parts, and the sender knew nothing of recalls. It sent the next part as soon as one had come back.

**Fix.** `OutboxSender` never transmits a letter that a recall covers. Its queue rests on a list until the recall has taken those letters out.

**Test.** `RecallTest.aLongOutboxIsNotSentBetweenTheReturnsOfItsParts`, and the script.

**Cost.** Later mail to that receiver waits for the recall to end.
