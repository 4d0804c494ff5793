# A company's certificate chain was mishandled

**Found by** a model, using 0.4.0 as a user would.

**How it showed.** A leaf and an intermediate under a root were "from another cluster". With the intermediate as `ca.pem`, curl could not verify a server from the root. `credentials issue` then signed with an authority that nobody trusted.

**Cause.** Only the first certificate of each file was read.

**Fix.** Both files are read whole and put in order. The authority is the issuer of the identity's own certificate. Trusting the root was rejected, since any of its intermediates could then admit an admin. A folder whose authority is not the one in use refuses to sign.

**Test.** The script of this name, and `CompanyAuthorityTest`.

**Cost.** One intermediate must sign every identity of a cluster.
