# Libraries could not reopen a bundle's resources

**Found by** a model, trying Hopmail as an operator would.

**How it showed.** Log4j ignored the `log4j2.xml` in its jar.

**Cause.** The jar was deleted once open, so its resources had URLs of a scheme that only the loader knew.

**Fix.** The jar stays on disk, and resources have ordinary `jar:` URLs. A registered handler for the old scheme would have mended Log4j, but not libraries that list or mount their jar.

**Test.** `BundleCodeTest`, and the script.

**A second fault.** A `jar:` URL checks signatures, and shading makes a signed library's void. So `ServiceLoader` and `ResourceBundle` threw in such a bundle.
A host now removes the signatures from its copy, after it has checked the digest.
