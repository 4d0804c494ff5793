# Of two errands, the first was refused

**Found by** a model, as tester of devices.

**How it showed.** Two messages each said "hop there and operate its device". The agent went straight to the second host.

**Cause.** The second turn committed before the departure, and replaced the request.

**Fix.** A turn that hops elsewhere is put off while a command waits for the present hop.

**Test.** `CommandPlaceTest.eachOfSeveralErrandsIsCarriedOut`.

**Cost.** That turn runs twice.
