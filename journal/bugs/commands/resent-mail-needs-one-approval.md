# Mail that was sent again needed only one approval

## What was seen

A model tester of 0.7.0 found it. Ana sent Bob's skipped message again, skipped 32 others, and approved its command alone.

## Cause

The only mark of a resend was in the list of skips, which drops its oldest.

## Fix

From level 9 a resent message leaves a mark without content in that list, for as long as the mailbox is not empty. A flag in the mailbox's entry would be neater, but entries travel as bare bytes and cannot gain one.

## Test

`faults/commands/resent-mail-needs-one-approval`, and `ApprovalsTest.notAfterManyOtherSkipsEither`.

## Cost

The list can have more than 32 lines. At 1,024, a resend is refused until the mailbox is empty.
