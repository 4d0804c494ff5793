/** Makes a workload's events happen, and keeps account of what each one hit. */
@NullMarked
package dev.hopmail.bench.event;

import org.jspecify.annotations.NullMarked;
