# A duration was stretched while clocks disagreed (K14)

## What was seen

It was a known issue of 0.7.0. A command with 30 s acted after every machine had slept for a minute, if its host's wall clock had missed that. So it did after time on the network and a hop to a slow host.

## Cause

Missed time counted only if the host's and the servers' wall clocks both showed it. The servers' alone may just have jumped, and 0.7.0 chose to act.

## Fix

Most servers' clocks are now enough. The host judges by the time that they agree on, which deleted its own list of leaps. From level 9 members also tell each other of their leaps, and the steady clock follows most of them. That covers a host that has yet to ask the time.

## Test

`KnownCommandIssuesTest.aSuspensionOfEveryMachineStretchesNoDurationAtAHostWhoseClockMissedIt`, and `DeclaredCommandsTest.timeOnTheNetworkCountsAtAHostWhoseClockIsBehind`.

## Cost

Waiting commands and reads expire when most servers' clocks jump ahead. So may commands that are recorded up to 10 s later, or that hop to a depot whose clocks are ahead. The outcome is true. Nothing helps if most servers' clocks missed the time too.

## A bug of the first fix

`hopmail verify` then found commands that expired at once, though only one server's clock was wrong at a time. A clock that was set back and mended counted as a leap for ten minutes, and a member's word of a leap counted for 10 s after its clock was mended.
Leaps now add up with their signs, and only word from the last half second counts. `SteadyClockTest.clocksThatAreWrongOneAtATimeEndNone` failed in both directions before that.
