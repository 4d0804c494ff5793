# One loop reviews changed agents

A depot's leader has parts that do work for an agent: its hop, its effects, its recalls, and the clients and senders that wait for it. `DepotLeader` called
them by hand in 22 places, in three different orders, and a missing call was a hang that only a test of that very case would show.

Now an event marks its agent, and `Reviews` runs every part for it, in one order. The simulator reviews every agent about every 20 ms, and fails a seed if a part
that has no timer or queue for the agent then finds work. The mutant `unmarked-agent` removes one mark to show that.

| Choice | Why |
|---|---|
| Review after each record, and not after each log entry | A later record of the same entry can close a lane or trim a reply that a client waits for. It costs one test of an empty set for each record |
| The hop comes before the effects | Otherwise the next effect of an agent that always has one holds its hop again. A turn used to review its effects first |
| A plain turn marks nothing | It asks whether the agent has a hop, a waiting client or waiting senders, which the three reviews that it used to call also asked |
| Each owner has one object in `AgentSession`, whose class only it knows | The session depended on the parts that depend on it, in a cycle of 12 files. What every message reads stays in the session itself, for the cache |

The check raised two alarms at first, and neither was a hang. A recall whose mail had all gone started an empty round. And an effect whose end was already proposed
got a timer when its host restarted, because the time for its deadline was unknown again.

## Left as it was

| Considered | Why not |
|---|---|
| One sealed type for `wantedHost`, `chosenHost`, `hopRequest`, `putOff` and `effectsBeforeHop` | They are not phases of one thing. A chosen host always exists, a failed request outlives its hop while an operator's move waits, and a turn that was put off is still owed after the hop. The type would be the same fields in a record |
| A frame of its own for a client's probe, in place of the negated id | The answer must say that it answers a probe, and a depot's log stores the id in each `Ticket`. So it changes a stored format and every server's `call`. Only `Calls` and `Ticket` know of the sign |
| A subclass of the rules for each old format | Most differences are one condition inside a rule. `compat/OldRule` names each, and only whole rules moved there |
