# A cascade outran the disks' reports

**Found by** `DiskQuotaTest`, when other changes had shifted its timing.

**How it showed.** A cascade that should stop at seven eighths of a follower's quota reached 99%, which held a bystander's timer too. In another case a timer waited with no `disk-quota` alert.

**Cause.** Mail stopped counting when it committed, some time before the follower had spilled and reported it. And a held timer went on only once its message fitted under the very line at which the alert ends.

**Fix.** While a disk is short, admitted mail counts for 100 ms more. Timers go on a margin before the alert ends. That cascade still peaks at 96.5%, and settles at 91%.

**Test.** `DiskQuotaTest`, unchanged.
