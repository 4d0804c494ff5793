# A depot forgot the attempt of an agent that had left

**Found by.** Two models, as testers of 0.8.0, in three ways.

**How it showed.** A host was lost during an attempt, and the agent was rescued to another district. A second agent's command then operated the switch before the first ended `UNKNOWN`.
That took an election at the old depot, or 10 s with no word, or a move of the device to a spare. The device could also be moved while the agent followed its host to another district, with no fault at all.

**Cause.** Only the leader's memory kept the attempt, for 10 s, and the roster's question about a device saw only agents that were there.

**Fix.** The commit that sends an agent away also notes its attempts under way, beside the unknown outcomes. Commands at that device wait, and the device cannot be moved.
The depot asks the agent five times a second whether that attempt is over. An unknown outcome takes the note's place. This replaced the search of parcels for a host's move.

| Passed over | Why |
|---|---|
| End the attempt as unknown at the rescue | A host that is back within 5 s would no longer give the true outcome |
| Note it as an unknown outcome | Others would be refused for an outcome that may never be unknown |
| A longer wait in memory | An election still loses it |

**A bug of the first fix.** A dead host was moved with its parked agent. Nobody waited for the attempt in the new district, so it was never given up, and the old district's commands at a shared device expired for good.
The old depot's question now counts as someone waiting (`moved-dead-host-blocks-shared-device`, and `OneVerdictTest.soItDoesAfterItsDeadHostHasChangedDistrict`, which failed before).

**A second.** A depot that the agent had only passed through never heard of the unknown outcome, and so kept its note, which refused the device's move. The outcome is now the answer to its question
(`ended-attempt-keeps-device-from-moving`, and `DepartedAttemptsTest.noDepotOnItsWay…`, which failed before).

**Test.** `DepartedAttemptsTest`, whose cases all failed before. The scripts are `new-leader-forgets-rescued-attempt` and `moved-device-passes-travelling-attempt`.

**Cost.** It needs level 9. While the agent's new depot is out of reach, commands at that device wait, and may expire.
