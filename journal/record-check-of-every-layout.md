# The record check in every layout

Until these runs, 0.7.0 had never met the layouts `wide`, `four` and `five`, and a run of `upgrade` had failed on a refusal that seemed right.
A model that had written none of the product compared [the list of promises](../faults/promises.md) with the manual again, and ran the [record check](../faults/record-check/README.md) in all eight layouts.
A second judge, which is kept outside this repository and shares no code with the first, read each record too.

## What changed in the check

| Change | Why |
|---|---|
| The judge accepts a second wording of "the hop failed" | [Seed 80704](record-check-of-rights-and-sites.md#seed-80704-a-refusal-that-the-judge-cannot-place) was the judge's mistake. A displaced agent's hop to the host that it is on can fail, and [the manual](../docs/developing/devices.md#where-a-command-acts) then refuses the command "even if the agent goes there later". That record was not kept, so a test rebuilds the case. Four near misses must still fail |
| The proxy drops a held connection once both nodes have closed it | 200 such connections had left it with 407 descriptors, and now leave 7 |
| A source's record is no longer a name behind an approved command | The judge was laxer than the manual, and no run had made such a command |
| A restore that loses spooled events owes their agent a gap | The manual has gained that promise |
| An undeclared record is refused at level 8, and stays unsettled | The same. In `upgrade`, such a source must first hold up finalising, and then sends while finalising is forced |
| Each wait runs its step once, with a true answer | The same. A receiver sends a letter behind its answer, so a lost answer cannot pass for a slow one |

## The runs

Each seed ran once, on four cores of a machine with a load of 30 to 140. The commit is the product's. The check was at times a few commits newer.

| Commit | Layout | Seed | Episodes | Acknowledged | First judge | Second judge, translated |
|---|---|---|---|---|---|---|
| `85174506` | `upgrade` | 110901 | The four stages, `handler_exits`, `kill_all`, `mid_hop` | 86,319 | Passed, before any change | Passed |
| `85174506` | `sites` | 110902 | `kill_all`, `site_burns`, `mid_hop`, `site_freezes` | 70,903 | Passed | Passed |
| `85174506` | `five` | 110903 | `bridge`, `rolling_restart` | 48,069 | Passed | Passed |
| `85174506` | `wide` | 110904 | `silent_kill`, `drain`, `trust_disk` | 52,052 | Passed | Passed |
| `85174506` | `four` | 110905 | `twin_host`, `grow_shrink`, `canary_deploy` | 50,426 | Passed | Passed |
| `730cf148` | `short` | 110906 | `rolling_restart`, `broken_deploy`, `long_outage`, `canary_deploy` | 58,079 | **Failed:** every line held, and then a plant crashed the judge | Passed |
| `730cf148` | `upgrade` | 110909 | The four stages, `starve`, `stop_all` | 103,626 | **Failed** likewise | Passed |
| `730cf148` | `sites` | 110908 | Only `site_cut_for_minutes` | 99,167 | Passed | Passed |
| `d029f9b8` | `district1` | 110907 | `calm`, `black_hole`, `silent_kill`, `long_outage`, `empty_disk` | 75,471 | Passed | Passed |
| `d029f9b8` | `upgrade` | 110910 | The four stages, `stop_all`, `lag` | 116,611 | Passed | Passed |
| `98f5f6f5` | `default` | 110911 | `stop_leader`, `stop_all`, `handler_exits`, `twin_host`, `move_hosts`, `isolate`, `trust_disk`, `old_disk` | 63,326 | Passed | Passed |
| `98f5f6f5` | `short` | 110912 | Chosen: `laden_hops`, `clock_jump`, `deploy` | 52,256 | Passed | Passed |

No run broke a promise, and no agent was late. The slowest recovery took 57 s, of 120 allowed. In 110908 one site served through a cut of over 200 s, and the other then rejoined.

The two crashes came from a new rule, which read a time that the planted requests lacked. The mended judge passes both records, and catches all 107 plants in each.

Undeclared sources were judged in the last seven runs, and steps in the last four. In 110907, for example, 272 questions were answered, 86 rejected and 78 returned. Another 435 timed out, and 316 of those were answered too late.

The episodes `kill_leader`, `one_way`, `flap`, `kill_majority`, `damaged_disk`, `term_host`, `replace_server`, `spare_takes_over`, `swap_host`, `flood`, `late_copy`, `one_down`, `late_order`, `power_cut`, `backlog`, `site_dies` and the short `site_cut_off` were not dealt.

## The last runs of 0.7.0

All eight layouts ran side by side, once each, with 150 s of faults and four cores apiece. Other work shared those cores for a few minutes, and the load passed 300.

| Commit | Layout | Seed | Episodes | Acknowledged | First judge | Second judge, translated |
|---|---|---|---|---|---|---|
| `3858771a` | `default` | 120901 | `deploy`, `term_host`, `lag` | 49,603 | Passed | Passed |
| `3858771a` | `district1` | 120902 | `starve`, `move_hosts`, `late_order`, `bridge`, `long_outage` | 39,958 | Passed | Passed |
| `3858771a` | `short` | 120903 | `broken_deploy`, `rolling_restart` | 52,856 | **Failed:** every line held, but the judge missed the plant `false receipt` | Passed |
| `3858771a` | `wide` | 120904 | `clock_jump`, `old_disk` | 35,606 | Passed | Passed |
| `3858771a` | `four` | 120905 | `flood` | 50,398 | Passed | Passed |
| `3858771a` | `five` | 120906 | `move_hosts`, `late_order`, `rolling_restart` | Not counted | No verdict | No verdict |
| `3858771a` | `sites` | 120907 | `mid_hop`, `site_dies` | 52,177 | Passed | Passed |
| `3858771a` | `upgrade` | 120908 | `upgrade_half`, `bridge`, `take_back`, `spare_takes_over`, `upgrade_all`, `finalise` | Not counted | No verdict | No verdict |

The six runs with a verdict acknowledged 280,598 messages. None broke a promise, and no agent was late. Why the judge missed a plant in 120903 is not known.
`five` and `upgrade` were stopped after ten minutes for lack of time, before they were judged. Untranslated, the second judge fails all six records, only on [the rules below](#the-second-judge).

The slowest recovery took 161 s, after `flood` in 120905. That covers two waits of up to 120 s each, for whole groups and then for answers, and neither ran out.

These episodes were not dealt: `kill_leader`, `stop_leader`, `silent_kill`, `isolate`, `black_hole`, `one_way`, `flap`, `kill_majority`, `kill_all`, `stop_all`, `empty_disk`, `damaged_disk`, `drain`, `twin_host`, `grow_shrink`, `replace_server`, `trust_disk`, `swap_host`, `late_copy`, `calm`, `one_down`, `handler_exits`, `power_cut`, `backlog`, `laden_hops`, `canary_deploy`, `site_burns`, `site_freezes`, `site_cut_off`.

## The second judge

It was written before sources had boots and epochs, and before approvals. So **it fails all eighteen judged records as they are**, on one or both of two rules and no others:

- It orders a source's records by position alone, though positions start again in each boot or epoch. It applies that rule both before and after the restore.
- It finds no admin request for an approval in the audit trail.

Its code was left as it is, and each record was translated for it. A position became a pair of epoch and position. An audited approval was set aside only against a recorded call by the same person for the same command.
It knows nothing of holds, grants, spools, undeclared sources or steps, so only the first judge has checked those.

## Why it is still not in CI

The shortest run here took about seven minutes with both judges, and threads interleave differently each time. Of the 17 runs on 0.7.0 that the earlier entries give a verdict, four failed through the check's own mistakes.
CI runs only the judge's tests on made-up records.
