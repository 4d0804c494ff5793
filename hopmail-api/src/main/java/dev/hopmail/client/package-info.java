/** What a program outside the cluster uses to reach agents: {@link dev.hopmail.client.Client}. */
@NullMarked
package dev.hopmail.client;

import org.jspecify.annotations.NullMarked;
