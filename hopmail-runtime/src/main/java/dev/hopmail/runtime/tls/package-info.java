/** The cluster's certificate authority, and the identities that it issues. */
@NullMarked
package dev.hopmail.runtime.tls;

import org.jspecify.annotations.NullMarked;
