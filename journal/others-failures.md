# Failures that other systems have had

Each row is a known way for such systems to fail. Tests whose names start with the number are in `hopmail-sim`'s `scenario` package, and run in simulated time.

| | Scenario | Test | Notes |
|---|---|---|---|
| 1 | An old copy wakes after a move | `HopScenariosTest` | |
| 2 | A directory hands over too early | `HopScenariosTest` | Names never move between homes, so the test moves a home to another server |
| 3 | Mail is dropped during a hop | `HopScenariosTest` | |
| 4 | Forwarding breaks the order | `HopScenariosTest` | |
| 5 | Forwarding never ends | `HopScenariosTest` | |
| 6 | A hop is stuck in user code | `MisbehavingAgentsTest` | A hop runs no user code after its turn, so the test hangs that turn |
| 7 | Incoming mail starves a hop | `HopScenariosTest` | |
| 8 | A directory keeps dead addresses | `HopScenariosTest` | Hosts dial out and have no address to swap |
| 9 | A failed write's retry is called a duplicate | `MailScenariosTest` | |
| 10 | Duplicate records do not survive a move | `MailScenariosTest` | |
| 11 | Sender records exhaust memory | `MailScenariosTest` | 5,000 one-time agents, and outside senders up to their cap. [A million](#a-million-one-time-senders) run on real processes |
| 12 | Expiry makes a retry look new | `MailScenariosTest` | |
| 13 | One bad message stops everything | `MisbehavingAgentsTest` | A handler that throws, and one that kills its host |
| 14 | A crash deletes a timer | `MailScenariosTest` | |
| 15 | A cancelled timer comes back | `MailScenariosTest` | |
| 16 | Recovery overwhelms its store | `HopScenariosTest` | 2,000 agents on 20 hosts; `workloads/storm.toml` is the full size |
| 17 | A hand-over waits for a dead peer | `HopScenariosTest` | |
| 18 | Acknowledged before reaching the disk | `DiskScenariosTest` | |
| 19 | One damaged replica loses data for all | `DiskScenariosTest` | `FileStorageTest` damages real files |
| 20 | A renamed file or a retried sync is not durable | `FileStorageTest` | Cuts power at each step, and fails syncs |
| 21 | A full disk, then no restart | `DiskScenariosTest` | The test fills servers' disks |
| 22 | A half-written snapshot causes a crash loop | `DiskScenariosTest` | `FileStorageTest` tears the last record |
| 23 | An empty disk votes | `DiskScenariosTest` | |
| 24 | A clock jump expires live mail | `MailScenariosTest` | |
| 25 | Old and new versions cannot talk | `HopScenariosTest`, `DeployTest` | A hop to a host that lacks the type is not refused: the agent arrives and is paused, with its state and mail |

`HopScenariosTest` also kills each of a hop's five parties at each of its six steps.

## A million one-time senders

This test shows that deduplication records do not grow without bound.

```sh
mvn -Dquick test -pl hopmail-cli -am -Dtest=OneTimeSendersTest -Dsurefire.failIfNoSpecifiedTests=false -Dsenders=1000000
```

Three servers and three hosts create 2,500 agents a second. Each sends one message to the same receiver and retires, and
the receiver changes district every 10 s. The test takes ten minutes, and checks the receiver's sum of the messages.

See [a run's figures](bounded-lanes.md#a-million-one-time-senders).
