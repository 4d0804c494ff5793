# A server's memory budget

Every limit in 0.2.0 was for one agent, so nothing bounded their sum. With 512 MiB heaps, filling paused agents' mailboxes
ended all three replicas, and each ended again as it replayed its log. A cascade of mail did the same to 2 GiB heaps.

## The choice

Each depot and home keeps a running estimate of its heap. A server adds up its members', and each member tells the others of
its group. The leader decides by the member with least room, so the replicated rules are as they were.

Memory is short past three quarters of the budget. From there an agent's allowance is a share of what is left, as in a switch's
shared buffers with dynamic thresholds: the more agents take theirs, the smaller it gets.

These were turned down by reasoning, and not built:

| Option | Why not |
|---|---|
| Measure the heap after collections | It lags by a marking cycle, names no agent, and cannot be simulated |
| Refuse everything past one line | The agents that filled memory would stop all the others |
| Hold only timers and deliveries | One small message can set off a turn of 24 MiB, and its host has been sent 256 already. So the leader declines the turn itself, and fences the copy |
| Drop an outbox at its sender alone | A copy on its way could act after the agent had been told that it never would, or after later mail |
| Remember at the home each unknown name that mail was recalled from | Clearing 500,000 names would add 500,000 records. One floor for the home's future agents does the same |

## What failed first

- Counting proposals by their encoded bytes let a simulated cascade reach 10 MiB on a budget of 8. A turn of a few dozen bytes
  adds hundreds. Counting each pending record as 700 bytes kept it within the budget.
- Pacing whole reads at 32 MiB a second was not enough. With 32 HTTP readers of a 60 MiB agent on 512 MiB heaps, two servers
  ran out of memory, and 31 readers timed out. With one copy read in pages, none died: one reader got the state, and 31 got 429.
- Releasing held turns as soon as any memory was spare let the cascade creep on, and other agents' slowest answers stayed over
  1 s. They are now released only once a 32nd of the budget is spare. The machine's load differed between the two runs.

## Measured

Single runs, with three servers of 512 MiB and six hosts on one machine. Its 32 cores had a load average of 50 to 220 from other
work, so the runs cannot show whether other agents' p99 stays within twice its usual value.

| Trial | Result |
|---|---|
| 40 paused agents are offered 1,200 MiB | 142 MiB saved, and the rest refused. The alert named the agents. All servers were killed, and came back with it on the same heap |
| One agent writes to 220,000 unknown names, 10,000 a turn | Its turns waited at 180,000. `recall --discard` cleared those within 11 s, and it carried on |
| A cascade of 2^25 messages among 1,000 agents | It stopped with 664,000 waiting, and no process died. Other agents' slowest answer took 3.4 s while it ran at full speed, and under 30 ms once it had stopped |
