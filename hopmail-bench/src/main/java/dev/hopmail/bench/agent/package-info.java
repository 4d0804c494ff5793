/** The agent that makes the bench's load, and the seeded script that it and the checker both follow. */
@NullMarked
package dev.hopmail.bench.agent;

import org.jspecify.annotations.NullMarked;
