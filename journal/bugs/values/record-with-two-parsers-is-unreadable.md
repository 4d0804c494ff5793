# A record with two parsers was saved and could never be read

**Found by** a model that tested 0.5.0.

**How it showed.** A record had both `valueOf(String)` and `fromString(String)`. Its writer and its receiver were paused.

**Cause.** Jackson takes both for creators, and then builds no reader. A plain record was trusted without one being built.

**Fix.** `valueOf` wins. Any record for which no reader can be built is now read back, so its write is refused. Switching off all such helpers would have broken senders of plain text.

**Test.** `ParsedRecordsTest`, and the script.

**Cost.** None.
