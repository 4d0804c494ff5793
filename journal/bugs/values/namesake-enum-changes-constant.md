# An enum took the mark of another with the same simple name

**Found by** a model that tested the fix for labels.

**How it showed.** In a record with two enums named `State`, a breaker's `OPEN` was read as `TRIPPED`. No release had this.

**Cause.** [A mark](enum-label-changes-stored-constant.md) hashed only the enum's simple name.

**Fix.** It hashes the full name.

**Test.** `EnumLabelsTest.anEnumTakesNoMarkOfItsNamesake`, and the script.

**Cost.** An enum that moves to another package is read by its labels.
