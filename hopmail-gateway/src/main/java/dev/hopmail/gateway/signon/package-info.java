/** Signing people on with a company's OpenID Connect provider. */
@NullMarked
package dev.hopmail.gateway.signon;

import org.jspecify.annotations.NullMarked;
