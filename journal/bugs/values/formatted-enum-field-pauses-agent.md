# A labelled enum in a field with a format paused its agent

**Found by** a model that tested the fixes.

**How it showed.** After the upgrade, each read or write of a record with `@JsonFormat` on such a field threw a `NullPointerException`.

**Cause.** The serializer that writes enums' marks inherited a method that wraps its delegate's answer, even when that is null for "no change".

**Fix.** It passes the null on.

**Test.** `EnumLabelsTest.aFieldMayChooseItsFormat`, and the script.

**Cost.** None.
