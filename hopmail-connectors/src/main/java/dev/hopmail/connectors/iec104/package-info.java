/** The subset of IEC 60870-5-104 that a controlling station needs, and a simulated outstation. */
@NullMarked
package dev.hopmail.connectors.iec104;

import org.jspecify.annotations.NullMarked;
