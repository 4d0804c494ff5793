# Whom to blame for a host's death

This is the reasoning behind the rule of 0.5.0, which holds up to level 6. [The later sections](#from-060-evidence) have what replaced it.

Two aims conflict: one agent ends few hosts, and an innocent agent is never paused. Take two runs.

1. A handler ends its host: it halts the JVM, reboots the machine, or opens the breaker that feeds it.
2. The handler is harmless, and the process is killed or the power fails at the same moment.

The depot gets the same frames in both, and the host comes back with the same disk. So any rule treats them alike. It pauses
some innocent agent, or lets some killer go on, and can only choose where. The line is at four deaths, of which two come during the announced turn of [one input](bugs/operations/deaths-add-up-across-inputs.md). A handler
that calls `System.exit` leaves evidence, and is paused at the first.

| Considered | Why not |
|---|---|
| Excuse a death after which the machine has rebooted | A message that asks an agent to reboot its host would never commit, and would reboot it for ever. A wrong pause loses nothing, raises an alert, and ends with one `retry` |
| Keep strikes across inputs, to catch an agent whose messages each end one host and then pass | An innocent agent with slow handlers is nearly always in a turn, so any four kills of its hosts would pause it. A killer of this kind makes progress, and ends at most three hosts for each input |
| Pause after many inputs in a row that each ended a host | One harmless message between them defeats it |

A connector's attempts [have the same line](bugs/commands/deadly-connector-ends-every-host.md): four hosts lost during one command or read. They are not run alone,
so an innocent effect that was under way on the same four hosts pauses its agent too.

## A suspect's backlog is slow

After two deaths, each of the 256 entries that a host was sent is announced in the log before it runs. That costs an innocent agent 256 commits
(`faults/operations/suspect-backlog-crawls`). It is the price of blaming the right input.

Turns do not wait for each other's commits, so any of those entries may have ended the host, and the depot sees the same whether one did or none. A death points at one input only if the depot
heard of that input before it ran, and of none behind it. So whichever entry runs unannounced can end a host without being blamed.

| Considered | Why not |
|---|---|
| Announce only the first few | Those pass and clear the agent, and the killer behind them ends two more hosts. With 8 in place of 256, `BlameTest.aKillerDeepInABacklogEndsNoMoreHostsThanOneAtItsHead` fails |
| Announce them in batches | Finding the killer within its batch takes at least one more host |
| Announce from the third death on | Every killer ends one more host, and the same cost comes one death later |

Nothing stays stuck. Each entry that passes counts, whatever mail arrives meanwhile, and a further death adds none
(`BlameBeforeUpgradeTest.furtherLossesDoNotKeepAnAgentWithABacklogSuspectedForLonger`). A timer that was due clears by firing. If mail cancels it or keeps putting it off, it lapses ten minutes
after the last death, and until then every turn is announced.

## From 0.6.0: evidence

The two runs above need not leave the same disk. `Runtime.halt` runs the C library's exit handlers, and the JVM runs a command on a full heap or a native crash. A kill and a power cut run nothing.
So a host notes its running handlers and attempts in memory that a shell can copy at that moment, and its next process reports them. Only such a report can pause an agent.

A report takes a restart, and a killer ends a host every 50 ms. So the third loss in a row makes the agent wait 5 s. If a report has come by then, it runs announced and alone among suspects, and a crash in that turn pauses it.
A handler that reboots its machine, or has the kernel kill its process, still looks like a power cut. Its waits grow, and an alert names it.

| Considered | Why not |
|---|---|
| Take a process that ended without a reboot as evidence | `kill -9` looks the same |
| Note running handlers in a mapped file | A slow or full disk would stall turns |
| Pause as before, and resume after a while | A true killer would go on ending hosts |
| Let the waits grow without limit | An innocent agent would stand still for hours after a long spell of faults |

## Waits as evidence

Each wait is an experiment. If hosts outlive waits of 5, 15, 45, 135 and 405 s, and each then dies in the agent's announced turn, the agent is paused. Faults that take no notice of the agent would have to miss
ten minutes of waiting and hit five turns of at most 30 s. A loss while it waits or is idle starts the count again, as does the passing of the struck input, or an operator who cuts a wait short.
After two such losses it runs alone among suspects, so that a slow neighbour does not keep step with it.

Two such killers on one host excuse each other, since each ends the host while the other waits. A connector's attempts have no such count.

## Crashes that do not repeat on one input

Take a handler that crashes its host once for each message and then succeeds, and a driver's leak that crashes the host at the same moments under a sound handler. The reports are the same, so no rule pauses only the first.
The line is at four crashes in which nothing ran for another agent.

| Tried | What happened |
|---|---|
| Run every agent that three crashes have named alone among suspects, to part a killer from a neighbour that is always at work | The killer beside a handler was paused. So were both sound agents of a leaking host (`CrashReportsTest.crashesThatBelongToNoHandlerPauseNeitherOfTwoBusyAgents`), since each crash then finds one alone. The killer beside commands still escaped |

## From 0.8.0: killers that are never the only suspect

`SharedBlameTest` has these cases, and the sound agents that each rule must spare. All begin at level 9.

| Killer | Rule | Why a sound agent is spared |
|---|---|---|
| Two on one host that leave no trace | A loss during a wait no longer clears an agent if it came in another suspect's announced turn | Each wait excuses at most eight. A host that is lost less often than that seldom meets five first turns in a row |
| A command or read that leaves no trace | The eighth lost attempt pauses its agent, if the last four each came first after a wait that cost no host | Those waits add up to ten minutes, as a handler's do |
| One that passes at its second try, beside handlers or commands | After three such crashes it runs apart from other suspects. A crash in its turn then counts if its turns took under an eighth of the time, and a quarter of the heap was free as that one began | Four crashes with another cause all meet such turns once in 4,096 times, and a loss while it is idle starts the count again |

The earlier attempt ran suspects alone and counted every crash that found one. A leak always finds one of two busy agents, so such a crash says nothing unless the turn was an unlikely moment for it.

## What is impossible

| Case | Why |
|---|---|
| To spare the only busy agent for its host's leak, while a lone killer is paused (`KnownBlameIssuesTest`) | The two give the same reports, as above. A leak that only work feeds also stops whenever the agent waits |
| To pause a killer that passes at its second try and is busy much of the time, while busy neighbours on a leaking host are spared | A leak that happens to strike in that agent's turns gives the same reports. More crashes would only make that less likely: for an agent with 90% of the time, 79 in a row match the odds above |
| To pause an agent whose inputs each end one host, leave no trace and then pass | Power cuts under a busy agent look the same, and no wait is followed by a relapse |
