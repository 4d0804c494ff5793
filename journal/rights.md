# Rights

## The problem

There were three roles. Resolving an unknown outcome needed `admin`, which could also run any code on every host. A contractor's `send` certificate closed a breaker through an agent. The audit trail dropped entries past 2,000 without a word. Checks lay in the member, the supervisor and the gateway, each with its own rule.

## Decisions

| Question | Chosen | The other way, and why not |
|---|---|---|
| Where do grants lie? | In the map, which every server has | In certificates: a change would need the authority's key and a visit to each machine. In the roster alone: no order or hold would work without its majority |
| Who checks a region? | The agent's depot, from the caller in the ticket | The group that takes the call: it may be a home, whose word on the agent's place is up to a second old |
| How does a stale map not revive a grant? | Each change adds an entry to the map's revocations, whose count each log already keeps | A second count in each entry's header. It would cost every entry a byte, and repeat a mechanism |
| Is a listing narrowed to the grant? | No, a wider one is refused | Narrowing silently: a script would take part of the fleet for all of it |
| What does removing a type's last grant do? | It may command nowhere | It is free again: taking a grant back would widen a right |
| Is the audit feed one of the homes' feeds? | No. Each group numbers its own entries, and a cursor has a count for each | Mail to a home, as history is: the roster has no outbox, and an entry would then wait for a second group |
| What does a request's default right do? | There is none: each family has a switch without a default | The earlier default of `read` for `ServerRequest` opened each new request to every reader |

### Sign-on

The command line speaks the binary protocol over mutual TLS, and a token is no certificate. There were four ways.

| Way | Verdict |
|---|---|
| Give servers the authority's key, and issue short certificates | No. That key makes servers and admins, and today no running process has it |
| Send the token in each link's greeting | No. Every server port would take handshakes from anyone, and wait for a provider's keys on a network thread |
| Move the command line to HTTP | No. Every command would need a second client |
| Let a server sign a person's certificate with its own key | Chosen. A server may act for any client already. Links, expiry and revocation work as before, and so do the Java and Python clients |

The console gets its token by way of the gateway, so its page still connects to no other origin. Hopmail keeps no session and no refresh token, so any server takes any token, and there is nothing to replicate.

### Approvals

| Question | Chosen | The other way, and why not |
|---|---|---|
| Who is the first person? | The client or person who sent the message on which the command was recorded. For any other input nobody, so two must approve | The first step of the command's cause: a cause travels only once an agent has given a reason, and is text that hosts write. Or one approver for any command: whoever goes by way of a timer could then approve their own |
| Where does an approval lie? | In the command, so it hops, is restored and ends with it | In the roster: approving would need its majority, and entries would outlive their commands |
| What of a command with no deadline? | It is refused | It waits: an approval could then send a command that is days old |

## Cost

A caller whose role has the right costs one comparison, as before, and builds no `Need`. Its ticket has a null in place of the caller, which is one byte in the log for each message from a client. Mail between agents meets no check. A cluster with no limited type and no approvals pays a few tests of an empty list for each command, and keeps the name of its outside sender.

## What the tests found

- A client that was refused the map said that no server answered, since its calls waited for that map. They now fail with the refusal.
- `GET /v1/events` gave a limited reader an empty list and "18 of 18 members did not answer". The roll call took each refusal for silence.

Two holes were closed by reading: a prefix's operator could have created a broadcast's courier under its prefix, which sends to anyone. And a source's record that creates its agent never passes a depot's check, so the home makes it.

## What a second reader found

Each has a test that failed before its fix.

| Found | Fix | The other way, and why not |
|---|---|---|
| A device or a bridge counted as the first of two people. One person could tell an agent to switch on its next reading, and then approve that | A source's record needs two approvals | Count only mail from an open lane: a sender may close its lane before the turn |
| One person could send a colleague's skipped message again, and approve it | Such mail needs two approvals | Count whoever sent it again: the entry does not name them |
| Restoring a backup of level 7 dropped approvals and limits on types in silence, and that level has no stop | It is refused without `--drop-limits` | Hold all hosts and clients: that locks every device, and a trial admits its hosts by itself |
| Emptied servers count versions anew. Once theirs was higher, their policy replaced the backup's | Each change's entry has its time, so a restore sees that two histories differ, and keeps the limits of both | Always take the backup's: a stalled cluster's later removals would be lost |
| After a restore to level 7, a later restore brought back a removed grant with nobody held | Clients are held if a change is known whose result is lost | |
| Only the server that let a person in checked that sign-on was still as before. One with an old map went on acting for ended sessions | An identity names its settings, and the group that commits checks them | Have every server confirm `auth off`: one that is down would keep it pending |
| A creation that waited for its home's map went ahead after its grant was removed | The home asks again after each wait | |
