# Steps that cost the product of two limits

Testers of 0.7.0 ended servers with grants times edits, holds times hosts, and commands times the length of a label. Calls and loads on thin lines also began again for ever.
Each bug has its own file in [bugs](bugs/README.md). This one has the choices. The options that lost were judged by reading, and not built.

## The map

| Option | Verdict |
|---|---|
| Bound the history by bytes | With 10,000 grants it would keep one edit, so each drain would send whole maps |
| Send changes of the grants | A map's stamp does not cover its grants, so two maps that differed there would never heal |
| Keep the grants once, and send them once in each update | Chosen. It needs no level, since each edit replaces them whole. 5,000 grants now pass on 1 GiB, where 4,000 failed |
| Leave them out for a server that this leader has sent them to | Chosen too, at level 9. Otherwise each drain encodes them once for each server |

The map also [grew with each change of rights](bugs/access/map-grows-with-each-change-of-rights.md).

## Holds for a returning host

The start of a session gives a lease, so a first design, which sent part of the list with it, would have let a host command with holds missing. It needs a flag, and so level 9.
To make sessions wait for room for whole lists needs no level. But by estimate 250 hosts on lines of 1 Mbit/s would then wait four minutes, and so would their mail.

A digest is a sum, so the depot can find what a host lacks with no history. It looks for a run of its oldest holds that, with some of the last 256 releases, has that sum. If none does, the whole list goes in pieces.

## Loads

| Option | Verdict |
|---|---|
| Wait longer for a host while it loads | Its commands would still wait behind a full queue |
| A window that follows the delay | A busy leader also answers late. The window would shrink to a few kilobytes just as thousands of agents were rescued |
| A window that only grows, for each link | Chosen. 500 kB crossed 64 kbit/s in 81 s with a queue of 4 s, against 104 to 139 s. At 256 KiB it limits nothing any more |

Small agents [share that window](bugs/memory/small-loads-fail-their-host.md) when they come in a crowd.

## Tails below the last eighth

An agent whose turn waited for room fetched no tail once under an eighth of the budget was left, so the message that would free that room could not pass (K39).
Now one piece at a time may come while any of the budget is left, and the disk has room. `PassesTest` failed at budgets of 5.0 and 4.6 MB, and passes.
