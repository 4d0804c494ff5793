/** An agent's mailbox and outbox: the state that makes each message take effect once, in order. */
@NullMarked
package dev.hopmail.core.mail;

import org.jspecify.annotations.NullMarked;
