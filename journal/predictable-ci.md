# Making a green run predict the next

CI refused three of four submissions before 0.7.0. Two of those were real bugs, so nothing is run again when it fails.

| What differed between two runs | Now |
|---|---|
| The commit's day chose the share of fault scripts | The file `faults/turn` does |
| Four rigs picked a port and let it go | `faults/lib/ports.py` holds its UDP twin, as Hopmail's own `Ports` does |
| Five scripts failed if leaders lay elsewhere than they needed | They exit with 3, and are named. Over one such script in twenty fails the run |
| A failed script left nothing | It keeps its logs, and prints the seed of its choices |
| Each script built old releases for itself | Each release is built once |

## What is left

- The agents of `hopmail verify` still draw without a seed. Their nonces must differ between two runs of one handler, which is how a leak from an uncommitted turn is seen.
- The five scripts do not yet arrange their leaders.
- Any change of the product shifts the simulator's stories. Opening level 9 alone failed two that had no margin. Both showed real faults: see [moves of members](member-moves.md).
- The twelve shares have not all run on one commit.
