# A command for a failed hop acted on a later visit

**Found by.** A model, from [a run of `hopmail verify`](../../stuck-or-slow.md#a-read-and-another-hosts-command).

**How it showed.** A command was for the host of a hop that had failed, and waited behind an unknown outcome there. It was not refused, and acted once its
agent had come back and that outcome was resolved. So did one that a hop had left behind an unknown outcome. And of a long queue for a failed hop,
the first commands were refused and the rest acted, if the agent soon hopped there after all.

**Cause.** `Releases` asked only of each device's oldest effect whether its agent could still get to its host.

**Fix.** It asks that of the whole queue, and refuses all together, in order. It looks from the newest back and stops at the first that may stay or is
being refused, so a long queue is not read again for each outcome.

**Test.** The script, and in `CommandPlaceTest`: `commandsForAFailedHopAreRefusedThoughTheyWaitBehindAnUnknownOutcome`,
`aCommandThatIsLeftBehindAnUnknownOutcomeDoesNotActOnALaterVisit` and `aHopThatIsTriedAgainCarriesOutNoPartOfTheFailedOnesCommands`.

**Cost.** A command that a hop leaves behind an unknown outcome is now refused when the agent has left, and no longer when that outcome is resolved.
