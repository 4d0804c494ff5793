# A flood of attempts delayed the emergency stop

**Found by** the script `whole-fleet-at-its-limits`.

**How it showed.** Twenty agents had 10,000 commands each, all for different devices behind a gateway that was down. The emergency stop was still pending after 13 s. In another run a host could not record its commands for a while.

**Cause.** Nothing bounded the attempts under way. Each of two hosts was given about 100,000, dialled for each, and was too busy to take the hold.

**Fix.** Agents with over 64 devices share 4,096 attempts at each connector of a host, which is as many as a host may have devices (`effect/AttemptRoom`). Each may also have its equal share, whatever the others hold.

**Test.** The script, and `ManyUnknownOutcomesTest`.

**Cost.** 10,000 commands to one slow gateway go in three waves, so their deadlines must allow for that.
