# The hosts break the tie between two sites

## The problem

In 0.7.0 two operators could both fail over, across a cut line or one after the other. Both sites then ran every agent, and a salvage dropped one side's acknowledged mail.
[The design](two-sites.md#two-failovers) said that nothing can prevent that. That holds only if servers alone are asked.

## The choice

A failover needs a synced pledge from 60% of the map's hosts, and a host pledges itself to one site for each failover. Two such sets share a fifth of the hosts. That margin covers hosts that lose their disks, or that only one site's map has.

| Option | Verdict |
|---|---|
| Refuse only if a host tells of a rival, as 0.7.0 did | Silence passes for consent |
| Take pledges, and withdraw them if the attempt falls short | A late withdrawal could free a pledge that a second attempt has counted. Each host would have to keep a set of attempts |
| **Ask first, and bind only if enough would agree** | Chosen. Nothing is ever withdrawn. Only a true race or a killed command leaves pledges behind |
| Ask ahead of the next frame on each link | Built first. Metered hosts were silent for longer than the command waits, and only 2 of 6 answered |
| **Have each member ask all its links at once** | Chosen. It also adds nothing to the path of mail |

A pledge names the digests of the two sites' secrets. So it says which founding, number and site it is for, and one of an earlier founding blocks nothing.

## What it costs

- Two rounds of questions, each at least 0.1 s, and one sync at each host. A refusal takes 5 s more.
- A site that takes over 40% of the hosts with it needs `--without-hosts`. With two hosts, both are needed.
- A command that is killed between the pledges and its order leaves the other site needing that option too, until a failover has happened.
- It needs level 9.

## What is left

With `--without-hosts` no fix exists: a dead site and a cut one give the same silence. The command audits the option once the roster serves, so a command that is killed before that leaves no entry.

`SplitSitesTest` divides six hosts in five ways, and `both-sites-fail-over` shows the refusal and the audit on real processes. No real fleet of thousands of hosts has been asked.
