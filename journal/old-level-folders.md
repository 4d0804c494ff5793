# Opening data from below the live levels

**The problem.** 0.7.0 runs at levels 7 and 8, and the folders of 0.5.0 name level 6. `LevelFile` refused them, and `KeptDataTest` failed on that archive as soon as level 8 was opened.
Reading them was never the difficulty, since every stored format has its reader. But a server that goes to level 7 tells its peers, and servers of 0.6.0 take a server's word.
One machine that was upgraded too early would so finalise a running cluster, and shut out its hosts of 0.5.0.

| Option | Verdict |
|---|---|
| Refuse, and have the operator install 0.6.0 first | It breaks the promise that each release opens all earlier data |
| Raise the level at once | It finalises a running cluster by accident |
| Treat the folder as one with no level, and tell nobody | The server would write records of level 7 into a folder that still lets 0.5.0 in |
| An offline command for each folder | It cannot know more than the server does, and is one more step |
| Dial the peers first, and raise the level unless the old one may be in use | Chosen |

A greeting already carries each end's release and level, even in a refusal, so nothing new is sent. Silent peers are judged much as `upgrade finalize --without` judges them: they must be too few to run a group.
A peer that starts later with 0.6.0 follows to level 7, and one with 0.5.0 is refused. The survey does not ask hosts. One of 0.5.0 is refused afterwards, and named in the alert `release-too-old`.

**A wrong guess.** At first any `ConnectException` but a timeout meant that the peer was stopped. Netty's epoll transport also throws it for a `blackhole` or `prohibit` route,
and only a name's last address was judged. A survey behind such routes called every peer stopped, so a cut-off server would have raised the level. Now each address must answer with a refusal.
A firewall that answers in the peer's name with a reset still cannot be told from a stopped server, since both give the same packet.
Only a greeting from enough upgraded peers would be proof. Each server would then have to listen, and wait, before it opens its folder. That was judged by reading, and not built.

**Tests.** `MigrationTest`, `SocketsTest` and `KeptDataTest`. The scripts `upgrade-from-050` and `upgrade-from-unfinalised-060` in `faults/operations` run the real 0.5.0 and 0.6.0.

**A side effect of the new level.** A process that has not been told the level now assumes 7. So a new cluster's home waits for a roster that has never formed, where it used to ask nobody.
That ended one of the two expected failures in `SilentDepotTest`.
