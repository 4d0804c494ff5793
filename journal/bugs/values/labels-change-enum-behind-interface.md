# A changed label changes a constant behind an interface's reader

**Found by** a model, while [fixing its kin](labels-change-enum-beside-annotation.md).

**How it shows.** A field is an interface with a deserializer of its own, which finds constants by label. After a deploy changes the labels, a stored constant reads as another, of the same enum or of another that implements the interface. A converter from another enum does the same if it goes by the labels of the field's enum.

**Cause.** Marks are looked up for a known enum. An interface names none, and a converter's input enum has other constants than those that were marked.

**Tried.** Wrapping every interface's reader, and checking its result against that enum's marks. It could not mend a choice of the wrong enum, and it [broke readers that give no enum](interface-reader-loses-merge.md). Wrapping every converter [skipped those that migrate constants](enum-converter-is-passed-over.md). Both are undone.

**Fix.** In 0.7.0 such an enum [must declare its form](../../declared-commands.md#enums-and-annotations).

**Test.** `labels-change-enum-behind-interface`.
