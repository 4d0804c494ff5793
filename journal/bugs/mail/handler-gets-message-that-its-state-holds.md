# A handler was given a message that its state already held

**Found by** a model that tested 0.5.0.

**How it showed.** A receiver that checks its sequence saw "3 after 3". That run never committed.

**Cause.** A first copy was spared the look at its lane until its commit, though a repeat may have overtaken it.

**Fix.** Every letter is judged by its lane before it is handed over.

**Test.** `RecallTest.aFirstCopyThatItsRepeatOvertookReachesNoHandler`, and the script. A first form of the test counted committed turns, and so passed without the fix.

**Cost.** One more lookup on the leader for each such letter.
