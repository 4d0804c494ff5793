# Canary deploys

## The problem

A deploy gave new code to every agent within a second. A jar that throws then paused all of them, until an operator rolled back and retried each.

## Options

Only the chosen ones were built. The others were judged by reading the code.

| Who widens and withdraws | Verdict |
|---|---|
| The command | A killed command leaves a bad jar running, and HTTP callers would each need the loop |
| **The roster** | It already activates staged jars by asking the depots. The plan is in its log, and only the soak is in its leader's memory |

| How harm is known | Verdict |
|---|---|
| Leaders' counters of failed turns | A new leader's counters look healthy |
| A listing of paused agents, less one from the start | The first listing must be stored, and someone must stay alive to retry the difference once hosts have the old code again |
| **The host names the canary in each failure, and the agent's `Health` keeps that** | It is replicated, hops and is backed up. A depot resumes any agent that names an ended canary, so a withdrawal is one change of the map and has no phases. A host that is late names it again, and the agent is resumed again |

| An agent of the share on a host without the jar | Verdict |
|---|---|
| It waits | A jar that cannot be loaded would stop agents without any failure |
| **It runs the active version** | A withdrawal needs the old code to read its state anyway. Its turns do not count until the host says that it has switched |

Turns and rejections are counted in a depot leader's memory. They are lost together, so a leader's death can delay a step, and the rate stays fair.

## Traps

| Trap | Rule |
|---|---|
| A silent depot has the paused agent | Only rounds that all depots answer count, and the last two must be clean |
| The paused agent is in a parcel | Its source counts it until the parcel has landed. For a moment both ends may, which errs toward withdrawing |
| A slow handler's third attempt fails just after the withdrawal | The earlier attempts' canary stays in its health |
| `--promote` arrives just after the canary withdrew itself | It names the canary, and is no activation of a version |
| `--rollback` does, and would go back a version further | It never means a withdrawal. During a canary it is refused |
| Making room for another upload drops the candidate | Uploads are refused meanwhile |
| A restore sends its map to empty servers, which assume level 5 | A restore withdraws the canary |

## Cost

Without a canary, a turn gains a volatile read on its host and a null check on its depot's leader. No frame or record of plain mail changes. This was not timed.
