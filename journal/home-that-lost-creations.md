# A home that has lost creations

**Found by** a model, as tester of the fixes. It is open. It takes a fault outside [the assumptions](../docs/promises.md#what-they-assume): most of a home's
disks are lost or old at once, and its servers start without the steps of a restore. No alert says so, since hosts witness only their depots.

## What happens

A new agent travels to its depot as a numbered parcel, and the depot takes each number once. The home has forgotten some names, and uses their numbers again.

| Then | Result | Test |
|---|---|---|
| An agent is created in that district | It is acknowledged, but the depot takes its parcel for a repeat, so it never exists. One is lost for each that the home forgot | [`home-that-went-back-loses-new-agents`](../faults/restore/home-that-went-back-loses-new-agents), `LostCreationTest` |
| A backup is made before those numbers are used up | Its restore is refused with every option, since the depot is later than the home | [`home-that-lost-a-creation-spoils-backups`](../faults/restore/home-that-lost-a-creation-spoils-backups) |
| After that, a forgotten name is created again where its agent lives | The depot stops on a broken invariant. Seen only in the simulator | `LostCreationTest` |

## What was tried

A depot told each new leader of a home the highest number that it had landed, and the home logged a record that moved its count up to that. In the simulator:

| Case | Without | With |
|---|---|---|
| A creation 10 s after the home is back | Lost | Made |
| A later backup, with `--accept-loss` | Refused | Restored |
| A creation while the depot is down, before the home has heard it | Lost | Lost |
| The next creation is of the forgotten name | Taken for a repeat | The depot stops |

It was not kept. It leaves a loss, and makes the worst case likelier: the home says that the agent does not exist, so creating it again is the natural next step.

## What a fix needs

These were considered and not built.

- A new leader of a home must create nothing in a district until it has heard that depot's number. That delays creations after every election, also where nothing went back.
- It must then learn the forgotten names from every depot before it creates any, since their agents may have hopped. Reports carry no creator or token, and none comes for a retired agent.
- Refusing creations instead, once a depot has landed more than the home has issued, needs the same wait. The count would then never catch up, so the home would refuse
  for good, and no later backup could be restored.

Until then, after losing most of a home's disks, [restore a backup](../docs/operations.md#backing-up-and-restoring) of every server from before the loss.
