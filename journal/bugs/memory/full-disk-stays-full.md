# A disk that old log segments had filled stayed full

**Found by** a model, as tester of the earlier testers' leads.

**How it showed.** After the load had ended, and after a restart, 2,383 MiB of log remained for 16 MiB of snapshots.

**Cause.** Only a snapshot frees segments. None was asked for during a fault, and there was no room left for one.

**Fix.** [What filled it](slow-transfer-fills-leaders-disk.md) is fixed. A server also looks at its free space twice a second. Below its largest snapshot and four segments, members take snapshots as soon as they keep any old segment, even during a fault, and spare segments are deleted. No room is reserved, so a disk that is filled to the last block faster than that, with every segment needed, waits until someone frees room for one snapshot.

**Test.** `FileStorageTest.aDiskThatIsShortOfRoomKeepsNoMoreLogThanItMust`.

**Cost.** A nearly full disk takes many more snapshots, and gives transfers up; not measured.
