/** What an agent's author writes against: {@link dev.hopmail.api.Agent} and {@link dev.hopmail.api.Turn}. */
@NullMarked
package dev.hopmail.api;

import org.jspecify.annotations.NullMarked;
