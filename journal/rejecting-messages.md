# Rejecting a message

## The problem

A model that tried Hopmail as a new user found that one extra field in a vendor's telemetry paused a feeder's agent, with an alarm waiting behind it.
A handler could catch the exception itself, but then its earlier writes committed, and nothing recorded that a message had been dropped.

## Options

None but the last was built, so there are no figures to compare.

| Option | Verdict |
|---|---|
| Skip after three failures by default | Only the application knows whether a later message may follow a lost one |
| Hold back just that sender | Its mail would still fill the mailbox |
| Call a hook after the third failure | That takes 0.6 s for each bad message, and failures are counted across inputs, so the third may be another message's first |
| Keep rejected messages among the skipped | `resend` would run a second turn on a message whose first has committed |
| **`reject` is an action of an ordinary turn, and the host calls a hook at each failure** | Chosen. Once and in order follow from the turn's commit, and the record from the feeds |

The action carries the message, since mail that was handed to its host early is in no log of the receiver's depot. Only agents that override the hook keep an undo list.
The hook gets a new instance, because a handler that caches state in a field would otherwise leak the failed run's writes.

## As the first new level

It adds an action, a stage of an outside lane, a feed and a problem. Three things needed more than a `@Since`:

- A home's snapshot named every feed, even an empty one, so the level before could not have read it. An unused `rejects` is left out, and takes its list of restores from `commands`.
- A home's list of feeds has only those of its reader's level.
- A client that is behind is told `SKIPPED`. `CONFLICT` would have told it to go on waiting.
