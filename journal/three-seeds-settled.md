# Three seeds of 0.7.0 were the simulator's faults

[Seeds 1888, 8458 and 6521](seeds-0.7.0.md) were traced on `e1ea56c3`. Each failed there again. Each then passed there with the three mends below, which change no product code.

| Seed | What the trace shows | Mend |
|---|---|---|
| 1888 | After the healing, each of three tries failed with "has been restarted". The seed has no upgrade, and damaged spill files rebuilt a server 39 times | The last tries of a restore also heal the spill files. Today's code pauses the rolling upgrade too |
| 8458 | The operator repeated an order to finalise without `server-3`, which the map no longer had, and was refused as `INVALID` each time | It gives that order up, and makes a new list |
| 6521 | All three servers sealed their folders at 34.7 s. At 36.07 s an old-disk fault moved `server-3` to a copy of its folder, and a copy left out what a restore had staged. The era was announced at 36.22 s, and at 36.43 s `server-2` got an old disk. So two of three disks were lost, and the group rightly waited | A copy keeps what is staged |

The earlier reading of 6521, which blamed Hopmail, was wrong. Its known issue is gone.

A mend changes all that follows it in a run, so the passing runs are weaker evidence than the traces.
