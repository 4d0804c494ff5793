# Bugs

Each file here tells of one bug: how it showed, its cause, its fix and its test. The files describe the code as it was at the time.
[Known issues](../../docs/known-issues.md) lists what is still open.

The folders are those of the [fault scripts](../../faults/README.md), and most bugs have a script of the same name there. Each folder lists its bugs by title.

| Folder | Subject |
|---|---|
| [access](access/README.md) | Certificates, rights and revocation |
| [clients](clients/README.md) | The Java and Python clients, the HTTP API, the command line and the console |
| [commands](commands/README.md) | Commands, devices, connectors and clocks |
| [log](log/README.md) | The replicated log, disks, elections and membership |
| [mail](mail/README.md) | Mail, hops, timers and the lives of agents |
| [memory](memory/README.md) | Memory, backlog and overload |
| [operations](operations/README.md) | Deploys, drains, upgrades, placement and monitoring |
| [restore](restore/README.md) | Backups, restores and rollbacks |
| [sources](sources/README.md) | Sources, bridges and devices' events |
| [values](values/README.md) | Messages and state as JSON |

To add a bug, put its file in the folder that fits, and add its title to that folder's list.
