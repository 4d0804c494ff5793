# An interface's own reader lost `@JsonMerge` and `@JsonUnwrapped`

**Found by** a model, as tester. It came with [an earlier fix](labels-change-enum-beside-annotation.md), and was in no release.

**How it showed.** A merged field dropped its first entries in silence, and an unwrapped one was refused. No enum was involved.

**Cause.** The reader of every interface was wrapped, in case it gave an enum. The wrapper passed on only some of a reader's methods.

**Fix.** That part of the earlier fix is undone: no interface's reader is wrapped.

**Test.** `ReadersBesideMarksTest.anInterfacesReaderMayMerge` and `orUnwrap`, and `interface-reader-loses-merge`.

**Cost.** An interface's reader [goes by an old label](labels-change-enum-behind-interface.md), as in 0.5.0. So the case `ViaInterface` has left `EnumLabelsTest` for that script.
