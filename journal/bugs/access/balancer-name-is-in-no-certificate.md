# HTTPS failed behind a load balancer

**Found by** a model, using 0.4.0 as a user would.

**How it showed.** No name verified against more than one server.

**Cause.** A server's certificate had only its own address.

**Fix.** `api_names`. The names are kept beside the authority's key, so whatever it signs for a server carries them.

**Test.** The script of this name, and `CompanyAuthorityTest`.

**Cost.** None.
