# A getter of the clock hid a stored field

**Found by** a model, as tester of the fixes to values.

**How it showed.** A deploy replaced the field `tested` with a `getTested()` that read the clock. The stored time was dropped, and the next write
erased it.

**Cause.** The value of [a changing getter](changing-getter-fails-reply.md) cannot be compared, so any value under its name was passed over.

**Fix.** State now ends with a tab, which says that all that is not [marked](message-as-map-loses-getter.md) is data. Such a value then fails the
read. State that 0.3.0 wrote, and messages, [have no such seal](../../changing-getters.md).

**Test.** `ChangingGetterTest.aStoredFieldThatBecameAChangingGetterIsNotDropped` and `ReleasedValuesTest.aFieldThatAGetterReplacedIsNeverDropped`.

**Cost.** One byte for each stored value that holds an object.
