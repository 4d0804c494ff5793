# A moved device acted twice when the host that had worked it reported late

**Found by** a model that tested the fixes.

**How it showed.** `unlock --unproved` freed the device at its registered host, while the host that knew of the lost command was off.

**Cause.** That order had just got an exception for shared connectors while hosts are unheard. Moved devices would have needed a second.

**Fix.** It is refused while any host is unheard.

**Test.** `RewiredDevicesTest.itIsLockedAtItsHostThoughTheOtherIsUnheard`, and the script.

**Cost.** A host that stays off must be removed first, or the locks ended by name or with `--all`.
