# A refusal is not a success, and a setting is not a hint

Testers of 0.6.0 found programs that took a refused send for a saved one, a forked Python sender whose 31 sends acted 11 times, a console that
did not send a new message, and a JVM flag that was dropped. In each, Hopmail went on without a word where it could have said no.

## A send that is not saved

| Option | Verdict |
|---|---|
| Keep the receipt, and stress it in the manual | The manual already had that sentence in bold |
| Fail only refusals | A send in doubt would still pass for a success |
| Fail both, with the receipt in the exception | Chosen, for `Sender.send` and `Client.post`. `exceptionally(Receipt::of)` gives the old behaviour |

## Forks

A child could have opened its lanes anew, but would then fence its parent and its siblings. So senders and sources refuse a call from another process id.
A client holds no numbers, so it keeps a pool for each process and works on.

## The console's repeats

The console cannot know whether an operator saw a toast. Forgetting a send sooner would double repeats, and remembering it loses new messages.
So it asks, whenever the same content meets an unsettled send of another dialog. Leaving a page that shows the answer counts as having seen it.

Only cookies are shared between ports, so filling in a lost send on another port needs its text in one. That cookie goes to every web server under
the host name. It therefore holds one short message, only after an answer was lost, and for a day at most.

## Load balancers

With one balanced address and two of three servers dead, 4 of 6 commands of 0.6.0 failed, since one failed dial counted as that seed's answer.
Dialling until the timeout would make every command wait 10 s to say that a trial cluster is stopped. Java now needs six failed dials,
and Python eight bad certificates in a row. A balancer that picks at random among mostly dead servers can still exceed those.

Python kept each address's list of revoked servers, so a revoked server could overwrite the list that named it. It now keeps each server's.
The first version of that failed `python-interrupt-loses-a-message` with "cannot release un-acquired lock". Ctrl-C can break a `Condition`.
In a loop of nothing but those questions, 193 of about 17,800 interrupts raised such an error in 0.6.0's code. With a plain lock and sleeps, none of 2,817 did.

## Settings

We read the launcher, the options of the commands for agents and for the cluster, both TOML files, the HTTP routes and the Python client's arguments.
The worst find was an empty argument: `hopmail unlock host-1 "$DEVICE"` with the variable unset named every device of the host.
One check before every command now refuses empty values, keys with two values, and options that a subcommand would not read.

These stay as they were, and the help or the manual says so:

- The profile's JVM flags win over `JAVA_TOOL_OPTIONS`, as any command line does.
- A malformed `traceparent` header is ignored, as its standard asks.
- `restore --machines` takes only the servers and the sizes of groups from its file. `restore --prefer` matters only at a fork, so a wrong name is not refused elsewhere.

## Names that the JDK refuses

`init` could have refused `core_1`, but such names resolve and are in use. A server has one certificate, so it now ignores the name in the handshake.

## systemd

`ReadWritePaths` for `wal` would make it a mount of its own even where it is no link, and a restore renames files out of it. So the server's unit has
`ProtectSystem=full`. This was tried with a read-only mount in place of systemd. On such a mount, 0.6.0 started and did not name the folder.
