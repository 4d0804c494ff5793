# Work that waited when 0.2.0 was upgraded

**Found by** a model, as tester of operators' tools, with `faults/upgrade-changes-waiting-work`. Three of its four symptoms are fixed, so the script still fails.

| Symptom | Cause | Fix |
|---|---|---|
| An agent that a drain had moved went back, and worked its old host's devices | 0.2.0 used the devices of whatever host an agent was on, and later releases took its host from its trail | Nobody can know which it means, so its local commands are refused until a hop or a move names one (`UnboundAgents`) |
| A command that was never tried ended as unknown | 0.2.0 kept no record of attempts | Only each device's first can have been tried, so those behind it are marked |
| A command for a device without ids acted long after the upgrade | It had no deadline and no time | It may be of any age, so it expires |
| Waiting mail that lacks a primitive field pauses its agent | 0.3.0 began to refuse such a message, where 0.2.0 read zero | Not fixed |

The last loses nothing: the mail is kept, an alert is raised, and the changelog says how to mend the class. Reading such mail as before would need each letter to say which release saved it, and a second decoder in the public API, for old programs alone.

**Test.** `UnboundAgentsTest`. Only the script shows the expiry.

**Cost.** Each load of an agent looks at the last hop of its trail. Not measured.
