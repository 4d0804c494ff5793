# Reinstalled servers passed for a new cluster

**Found by** a model that listed the known bugs of 0.7.0.

**How it showed.** With the operator's folder back from an image, `hopmail found` would found the cluster again.

**Cause.** It looked only at the servers and at that folder.

**Fix.** A member that awaits its founding raises `host-remembers` if a host shows it a landmark. `found` listens for that, and then asks for `--afresh`.

**Test.** The script.

**Cost.** Founding takes 4 s longer, except in a trial. With no old host in reach, every bit is that of a first start, so no fix exists.
