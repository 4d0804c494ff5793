/** The bounds, and the report as a value, as JSON and as text. */
@NullMarked
package dev.hopmail.bench.report;

import org.jspecify.annotations.NullMarked;
