/** From outbox to mailbox: transmission, routing and delivery. */
@NullMarked
package dev.hopmail.core.depot.leader.mail;

import org.jspecify.annotations.NullMarked;
