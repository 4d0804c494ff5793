# Ask, and go on at a named step

A procedure that opens two switches, asks a neighbour, times out and compensates took 69 lines, four state keys and three handlers. Temporal's took 33 without its activities' bodies.
Its author had to match ids, ignore late replies, cancel timers, and expect an unknown outcome twice. With [steps](../docs/developing/steps.md) it takes 40 lines and one key, with its devices' commands.

## The choices

Only the chosen side of each was built. The others were rejected for the reasons given.

| Question | Chosen | Rejected |
|---|---|---|
| How does the code go on? | At a method that it names | Replaying straight-line code, as Temporal does, needs deterministic handlers and a history. A serialised lambda has no name that outlives a deploy |
| Where is a question's id? | In front of the mail's kind. It comes back with returned mail for free, and a receiver from 0.6.0 needs no change | A field of the letter is a new log format, which all mail pays for. The cause spreads to everything that the receiver does |
| Where is a question's wait? | In its timer's payload, so one action opens it and one ends it | A value beside the timer doubles the actions, and outlives a timer that is skipped or cancelled |
| What limits a command's wait? | The command's own deadline | A timer could say "timed out" of a command that then acts |
| How is the limit given? | As an argument of `ask` | `ask(...).within(...)` can be forgotten, and would mean nothing on a command |
| How does a deploy find waiting agents? | By a tag for each step, through the search that exists. Operators get the same list | A search of timers needs a new request. A count in each depot is something that the log would have to learn |
| When may the tag go? | When a count in the host's copy reaches 0. Each copy counts once, at its first wait | A stored count costs a write for each wait, and is wrong for ever after a skip |
| How does a deploy know which steps it drops? | It fetches the active jar and reads its class files | A list in the roster's log is a new format. Reflection on annotations can run a jar's static code in a server |

The price of the last choice is that each deploy and rollback fetches the active jar once.

## What the check cannot do

The search and the activation are not one commit, so old code can begin a wait between them. Refusing every jar that drops a step which the active code still names would close that gap, but would also refuse a rollback while nobody waits.
A deploy searches both before and after its upload, which leaves only the time that hosts take to switch.
So the host is the last guard: an answer whose step is missing pauses its agent, and loses nothing.

Nobody can refuse a canary's withdrawal, so a canary must have the active version's steps.

## Cost

`experiments/steps/cost .` runs three servers and two hosts on three cores of a shared machine. Sixteen askers each keep 16 questions going round. "By hand" numbers its questions, keeps them in a state map, and sets and cancels a timer for each.
The figures are microseconds of processor time for one question and its answer: the median and range of three runs of 64,000.

| Way | Other waits open in each asker | Both hosts | All servers |
|---|---|---|---|
| Bare mail, with no id and no limit | 0 | 14.4 (13.9 to 19.2) | 55.6 (51.7 to 72.7) |
| By hand | 0 | 23.0 (22.7 to 23.0) | 68.4 (64.2 to 75.0) |
| A step | 0 | 21.6 (20.9 to 23.1) | 66.4 (55.8 to 72.8) |
| By hand | 9,000 | 26.9 (23.4 to 26.9) | 79.1 (68.3 to 83.3) |
| A step | 9,000 | 26.6 (24.8 to 27.3) | 77.8 (66.1 to 82.7) |

A step costs the same as the code that it replaces, within the noise. With 9,000 waits open, both cost about a fifth more.

An agent with no waits writes and sends the same bytes as before. Its host looks at the first character of each kind, key and timer's name, and looks up one key for each outcome or reading.
A comparison with the build before could not show that cost. The machine was busy, and the older build's own runs of bare mail ranged from 20 to 33 microseconds at the hosts, against 17 to 22 for the newer.
