# A revoked approver still counted (K28)

## What was seen

A model tester of 0.7.0 found it. A command was approved while its gateway was off. It acted after the approver had been revoked, or had lost the grant.

## Cause

A command kept its backers' names, and nothing looked at them again.

## Fix

The verdict refuses a command whose sender or approver is revoked. From level 9 a command also keeps the identity of an approver who relied on a grant, and checks that grant and the sign-on session again (`Backing`).

## Test

`faults/commands/revoked-approver-still-counts` with each of its flags, and `ApprovalsTest.aBackerWhoHasLostAllSayNoLongerCounts`.

## Cost

A few bytes for each approval. The agent must record the command again. A sender who only loses the grant to send [was left for later](../access/sender-without-the-right-still-counts.md).
