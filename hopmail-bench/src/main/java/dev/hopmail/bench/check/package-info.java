/**
 * The full record of a run, and its checking. The record is split by agent into buckets. A bucket holds its agents'
 * turns, the messages sent to them and their breaker operations, so it can be checked with no other.
 */
@NullMarked
package dev.hopmail.bench.check;

import org.jspecify.annotations.NullMarked;
