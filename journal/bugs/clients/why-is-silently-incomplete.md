# `why` and `history` left records out without saying so

**Found by** a model, from reading the search, and on an upgrade from 0.4.0.

**How it showed.** There were four ways.

- A command that waited during the upgrade switched its device, and `why` then said "No such command is on record".
- An answer that filled its limit never mentioned trimming, though a busy partition may have trimmed later commands than those shown.
- Records that waited in an outbox were not mentioned.
- `history` read one feed after another, so it could show an emit and lack the command before it.

`history` also asked every home for its size, and so needed homes that hold none of the agent's records.

**Cause.** The search took what the homes had for all that there was.

**Fix.** It asks for the depots' status first, names the last outcome if its command is not shown, compares the trimming with its oldest row, and reads each feed's end again.
A depot raises `mail-held` for history that is two seconds old. A new request would have been exact, but needs a new level.

**Test.** `HistorySearchTest` and `FeedsTest.aSearchLearnsOfRecordsThatWaitInAnOutboxOrAtASilentDepot`.

**Cost.** One status for each search, which takes 1.5 s while a server is down.
