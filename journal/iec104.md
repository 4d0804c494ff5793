# The IEC 104 connector

**The problem.** Most substations speak IEC 60870-5-104, and no well-kept Java master with a permissive licence could be had. Eclipse NeoSCADA sends a select as an execute, and loses the negative flag when it mirrors a command. So the subset was written here, on Netty.

| Question | Choice | Why |
|---|---|---|
| Which host connects | The one that the settings name | Every host gets the same connectors. A second one would acknowledge events that it may not deliver |
| What confirms a switch | Confirmation, termination and reported position | With NeoSCADA's lost flag, a jammed switch is terminated as a success. Only its position shows that |
| A negative termination | Unknown | The switch may have moved part of the way |
| An answer that does not mirror a select | Unknown, and no execute | The station may have taken the select for an execute. |
| A timeout | Reset the connection | Answers have no ids, so a late one could pass for the next command's. A reset also stops the kernel from resending |
| When to acknowledge | Once the events are synced, in order, also in commands' frames | The station is the only other copy |
| A full spool | Acknowledge all the same | Otherwise the station hangs up after `t1`, and takes no commands. The agent gets a gap |
| A message that cannot be read | Log it, and acknowledge it | After a hang-up the station would send it again for ever |
| Two equal events on one connection | Both count, unless the second follows at once with another cause | Stations repeat only after a reconnection, so it shows a coarse clock. But one change may be reported as a command's result and as spontaneous |
| A position whose time is from before the connection | Interrogate, and then judge | A buffered event had confirmed a jammed switch. To ignore such reports would fail every command at a station whose clock is behind |
| A termination that does not mirror the execute | Passed over | It may be an earlier command's |

## How it is checked

| Check | By |
|---|---|
| Each kind of frame that the connector sends is read as meant | tshark, in `Iec104Test` |
| Interrogation, single commands, set-points and timed events, with code from elsewhere | `NeoScadaTest` |
| Twenty sequences of answers, and 20,000 mutated frames | `WireTest` |
| A kill or a cut at each step, against what the station did | `iec104-outlasts-kills`, whose station is in Python |

No real station was tried. A wrong guess: NeoSCADA's outstation was expected to drop the select bit from its answer. It mirrors the bit, and still takes the select for an execute.
No master can notice that in time, so the manual says to try a station's select before relying on it.
