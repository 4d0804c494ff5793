/** What operators do to a running cluster, for the command line and the HTTP API alike. */
@NullMarked
package dev.hopmail.runtime.operate;

import org.jspecify.annotations.NullMarked;
