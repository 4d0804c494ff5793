# Revoking one client erased another's lane

**Found by.** A model, as tester of 0.5.0.

**How it showed.** After `scada` was revoked, the lane of a client named `scada/north` began at 1 again.

**Cause.** A slash separates a client's name from its senders', but a company's certificate could have one in its name.

**Fix.** Such a certificate is refused, by servers and as it is loaded.

**Test.** `CompanyAuthorityTest.aNameThatCouldBeAnothersSenderIsRefused`.

**Cost.** Such a client needs a new certificate before the upgrade. Hopmail's own authority never issued one.
