# Spreading the cluster map, and changing it safely

## The problem

Servers, hosts and clients all need to know where things are, but the roster must be on no message's path, and nothing may grow with the square of the hosts. For 5,000 hosts on their own machines and 20 servers, the encoded map is 126,608 bytes. One host's share of it, its depot's members, is 111 bytes.

## Options

The costs are computed from those two sizes, not measured on a fleet.

| Who holds the map | One change costs | When the roster is down |
|---|---|---|
| Every process | 5,020 copies, 636 MB | Nothing stops |
| Only the roster, asked on demand | Nothing | No host or client can start |
| **Servers and clients; a host gets its share** | 20 copies, 2.5 MB, and clients fetch theirs when they need to | Only operators' changes and uncached bundles wait |

Each server's steward keeps one link to the roster's leader and beats five times a second. The leader pushes the map at most every 50 ms, so a burst of changes shares one copy. Sending edits instead of whole maps would save more, but needs a second path for a steward that has missed one. The roster's own log does hold edits, so adding a host writes a few dozen bytes.

## Changing it

**One request at a time.** The leader decides each request against the committed result of the last, and logs its decision rather than the request. Two changes that are each safe cannot add up to an unsafe one, and a new release's placement rules cannot make members disagree as they replay.

**Founders.** If an empty member took the map's current members as its first configuration, replacing all three of a group at once would let three empty servers found a second, empty log. So the map keeps each group's founders for ever, and anyone else waits for a leader. A founder that gave its place to an added server can come back, with an empty disk, so the roster refuses a move that would bring them all back at once.

**Leaving.** A replaced member runs until its group's leader has committed the new voters, and has reported that under the current version of the map. A report under an older map could be about an earlier move.

**Join tokens.** Having servers sign certificates would put the authority's key on every server. Instead the operator issues the credentials and leaves them in the roster, encrypted with a key that is only in the token. The price is a long token, since it carries a certificate for reaching the servers over mutual TLS, and that a newcomer's key is made on the operator's machine.

## What was wrong at first

- The spread over regions counted only servers that were staying. Replacing a region's only server therefore left two regions, switched the rule off, and let a spare put a majority in one region. A roster test found it. A leaving server's region now counts while it has hosts.
- A host knew only the seeds that it was started with, so after all of them had been replaced it could not restart or fetch a bundle. It now notes its depot's members.
- A host that had drained itself asked its steward at its next start whether it was still draining. A steward with an old map would say no and leave it drained for ever, so a steward now answers alone only while the roster has confirmed its map.
