# A region's hold stopped shared devices everywhere

**Found by.** A model tester of 0.7.0.

**How it showed.** A desk that could hold only in the east stopped a command in the west.

**Cause.** A hold on a device covers a shared connector's device of that name at every host, whoever placed it.

**Fix.** From level 9 a hold is `confined` if its placer's grants have regions. It then covers only the hosts that it names. "In force" never vouched for more.

**Test.** `faults/access/regions-hold-stops-shared-devices`, and `TrueRefusalsTest`.

**Cost.** One field. Such a desk cannot protect a shared device from agents in other regions.
