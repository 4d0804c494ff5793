# A replacement dropped a sound server for one that was far behind

**Found by** a model, testing [the fix for an overloaded log](load-keeps-new-member-out.md) on real processes.

**How it showed.** A spare's lines were thinner than a depot's log. `servers replace` revoked the sound old server, and called it safe to switch off. One more kill then stopped the depot for 39 and 54 s.

**Cause.** A newcomer that came no closer was let in, whatever the group lost by it.

**Fix.** It is let in only if the group could then lose as many members as before without waiting for one that is behind. So it replaces a lost server, and a sound one stays.

**Test.** `LateNewcomerTest.butNotInPlaceOfASoundOneUntilThatIsSwitchedOff`, and `faults/log/replacement-ends-before-it-is-safe`.
The other tests of that class, and `load-keeps-new-member-out`, demanded the very trade that this refuses. They now replace a server that is off.

**Cost.** Under such a load a sound server's replacement waits, as in 0.5.0, until the load falls or that server is switched off.
