# The record check meets rights, spools and two sites

Since the [last runs](record-check-of-holds-and-tails.md), the manual has gained promises on stale commands, grants, approvals, the audit feed, spools and failover.
A model that had written none of the product [listed them](../faults/promises.md), and taught the [record check](../faults/record-check/README.md) to judge them.

## What was added

| Promise | What the check does |
|---|---|
| A release fires nothing stale | A covered command that was known to have committed when the release began must never act. After a restore, no webhook gets a command from before it |
| Pending and stacked holds | A pending hold binds the hosts that it does not name. Two holds cover one device, and the first is released |
| A removed grant | A contractor sends and reads while its grant comes and goes. It tries again after the restore of an older backup |
| Approvals | Three people approve at random, and one of them is the sender |
| The audit feed | A reader crashes at times. What it stores is compared with the audit trail |
| Spooled events | A relay at each host repeats what is not acknowledged, while hosts are killed, frozen and cut off |
| Two sites | One site is lost under load. The operator fails over, and later has it rejoin |

Each new rule has a made-up record in `test_judge.py` that it must fail.

## The runs

Each had four shared cores, where the check asks for seven. So each dealt only a few episodes. All but the first had the additions.

| Commit | Layout | Seed | Episodes | Acknowledged | Verdict |
|---|---|---|---|---|---|
| `20bf7d55` | `short` | 70106 | `grow_shrink` | 30,617 | Passed. This seed once locked a whole host |
| `198d982b` | `default` | 80701 | `kill_majority`, `trust_disk` | | **Failed** through the check's own mistakes |
| | `sites` | 80702 | | | None. It was stopped, since it had the same mistakes |
| `70ab537f` | `sites` | 80703 | `site_dies`, `site_cut_off` | 62,083 | **Stalled**, so loss and the restore were not judged. All else held |
| `11c30c85` | `upgrade` | 80704 | The four stages, and `late_order` | 101,988 | **Failed** on one refused command. All else held |
| `1ac75165` | `sites` | 80705 | | | None. It was stopped before its cluster started, for lack of time |
| `1ac75165` | `sites` | 80706 | `site_cut_off` | 34,907 | Passed |
| `402838f0` | `default` | 80707 | `clock_jump`, `move_hosts`, `starve`, `trust_disk` | 44,916 | Passed |
| `780b95b4` | `sites` | 80708 | `site_burns` | | None. It was stopped just after its restore, for lack of time |

No run showed a lost, doubled or reordered message, event or command. No rule was loosened.

## Seed 80701: two ids alike

The relays' events had the same ids as an older source's records, so the judge took them for repeats. The check also removed a grant after its last read of the audit feed, and a plant crashed the judge.
The mended judge passes that record once the events' ids are renamed, and catches all 105 plants in it.

## Seed 80703: a cut that never ended

After the failover, the check's HTTP clients still made half their calls to the site that was cut off. Each such call timed out, so agents seemed not to answer, and the check left the cut in place.
After 170 s no server could open a connection, even within its own site, and the surviving site stalled.

The first guess was that servers leak descriptors when they dial into a cut. In a test of 35 s they stayed at about 235 each. But the check's proxy keeps each connection that a cut holds.
In seed 80706 it gained about 115 descriptors a second, which reaches its limit of 20,000 after 170 s. The clients now turn to the survivors a few seconds after the failover.

So no run has shown how one site serves through a cut of minutes. Idle servers dialled across that cut about 1.7 times a second for each pair and direction.

## Seed 80704: a refusal that the judge cannot place

A crash diverted `crew-2` to `host-1`. It asked to hop to that host while the host was cut off, and recorded a command. The hop failed, so the command was refused, as the manual says.
The agent asked for that host again and arrived. Word of the failure and of the refusal came later, behind its mail.

The judge excuses that only if the refusal names the host that the agent was on. This one said that "only a crash or a drain took its agent there", which was true before the second hop and not after it.
So by the record the product was right, and the command never acted. The rule was left as it is, and can fail a run this way again.

## Seed 80708: stopped early

One site lost both its disks, and rejoined after the failover. The run came to rest, was restored and came to rest again, but was stopped while it tried a device afterwards.
Its record was judged all the same. 62 lines held, among them those on loss. F4 failed, since feeds' readers lacked records of that last try, which they had had no time to read.
