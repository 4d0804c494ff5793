# The loss of one site stalled homes

- **Found by:** a model tester.
- **Showed as:** over two regions, a home had two of three members at one site, and `status` named no site.
- **Cause:** sites counted only for depots with a near quorum.
- **Fix:** every placement prefers other sites. With fewer than three regions, a group that needs one site is misplaced, and moves. `Exposure` lists sites. Such a placement is not refused, since that could block a repair.
- **Tests:** `ReshaperTest`, `faults/operations/lost-site-stalls-homes`.
- **Cost:** groups of an existing cluster may move once, to a spare if no other server is as well placed.
