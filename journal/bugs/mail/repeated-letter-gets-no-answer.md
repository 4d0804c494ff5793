# A letter that was repeated after a hop got no answer for up to 8 s

**Found by** a model, while [following overloaded runs until they drained](../../cost-of-fixes-0.6.0.md#followed-until-they-drained).

**How it showed.** After the last message had been applied, about 200 letters stayed in outboxes for 6 s more. Nothing was lost or doubled.

**Cause.** A sender that hops to another depot repeats its unanswered letters. If the first copy had been handed to the receiver's host and was not yet saved, the repeat was dropped, since the first would be answered.
But that answer went to the old depot, under a round that nobody waited for. Only a probe found out, after 1 to 8 s, and overload brings the 8. In a simulated overload, 857 of 858 overdue letters were such repeats.

**Fix.** A repeat goes through the log like any letter that cannot be handed over, and so has an answer of its own.

**Test.** `RepeatedLetterTest`, which left 138 letters in outboxes.

**Cost.** The repeat, and the receiver's mail that was handed over before it, are written to the log. Not measured.
