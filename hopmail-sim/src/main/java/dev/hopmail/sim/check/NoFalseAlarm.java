package dev.hopmail.sim.check;

import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;

/** No fault within the assumptions makes a depot believe that it has gone back. */
public final class NoFalseAlarm implements Network.Tap {
    @Override
    public boolean admit(SimMachine from, SimMachine to, Frame frame, int bytes) {
        if (frame instanceof DepotFrame.Remember(Landmark landmark) && landmark.equals(landmark.lost())) {
            throw new Violation("NoFalseAlarm", from.name() + " believes that it has lost what " + to.name() + " saw");
        }
        return true;
    }
}
