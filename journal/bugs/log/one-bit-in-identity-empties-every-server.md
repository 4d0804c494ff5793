# One flipped bit on one server made every server set its data aside

**Found by** a model, as tester.

**How it showed.** A bit of the era in one server's `identity` was raised. The others took that for a restore which they had missed, and joined empty.

**Cause.** The file had no check, and an era is taken on one server's word. So is a level: a bit in `level` turns 6 into 7.

**Fix.** Each era's line stands twice, which 0.5.0 still reads, and a start rewrites an older file. A level must fit the release beside it. A server refuses a damaged file by name.

**Test.** `FlippedBitsTest`, and the script.

**Cost.** One small write at the first start after the upgrade.
