# Work that waited when 0.2.0 was upgraded

**Found by** a model, as tester of operators' tools, with `faults/operations/upgrade-changes-waiting-work`. Three of its four symptoms are fixed, and the fourth is the right answer.

| Symptom | Cause | Fix |
|---|---|---|
| An agent that a drain had moved went back, and worked its old host's devices | 0.2.0 used the devices of whatever host an agent was on, and later releases took its host from its trail | Nobody can know which it means, so its local commands are refused until a hop or a move names one (`UnboundAgents`) |
| A command that was never tried ended as unknown | 0.2.0 kept no record of attempts | Only each device's first can have been tried, so those behind it are marked |
| A command for a device without ids acted long after the upgrade | It had no deadline and no time | It may be of any age, so it expires |
| Waiting mail that lacks a primitive field pauses its agent | 0.3.0 began to refuse such a message, where 0.2.0 read zero | None. The agent pauses and names the field |

The last has no better answer. To handle the mail would invent a zero that its sender never gave, which may open a breaker. To skip it would lose
acknowledged mail, and to handle later mail first would break its order. So the script no longer demands that it be handled at once. It demands a pause
that names the field and changes no state, and after the changelog's step, that the mail is handled once, in order, with no invented value.

**Test.** `UnboundAgentsTest`. Only the script shows the expiry.

**Cost.** Each load of an agent looks at the last hop of its trail. Not measured.
