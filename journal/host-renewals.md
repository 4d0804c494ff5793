# Hosts renew their own certificates

**The problem.** A fleet's 5,000 certificates expire within seconds of each other, and each needed a token and a `join` on its machine.

| Who signs | Why not, or why |
|---|---|
| An intermediate that may sign only hosts | The safest. But every process trusts exactly one issuer, so all links' checks and all clients' trust would change |
| An operator's command, which signs requests that wait in the roster | Keeps the key off the servers, but needs new replicated state and a machine that runs it regularly |
| **A server that has been given the authority** | Chosen, and off until an operator copies the folder. Servers are trusted already. The price is that a stolen key outlasts its server's revocation |

None of the others was built. The due time comes from the certificate's random serial number, so it needs no state and survives restarts.
A server's map may lack a revocation, so the roster confirms its version for each request (`HostRenewalTest`). The key and the certificate are two files, so both are first written to a third, which the next start finishes.
