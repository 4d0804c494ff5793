/** What a depot replicates, and the rules that change it. Every member runs this, and it knows nothing of leading. */
@NullMarked
package dev.hopmail.core.depot.state;

import org.jspecify.annotations.NullMarked;
