package dev.hopmail.core.depot.state;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.group.*;

final class Follower implements GroupContext<DepotRecord> {
    public int group() { return 1; }
    public String server() { return null; }
    public Env env() { return null; }
    public Topology topology() { return null; }
    public Observer observer() { return null; }
    public Tuning tuning() { return null; }
    public boolean leading() { return false; }
    public boolean elected() { return false; }
    public long term() { return 1; }
    public dev.hopmail.core.log.Landmark landmark() { return null; }
    public boolean lacks(dev.hopmail.core.log.Landmark landmark) { return false; }
    public void propose(DepotRecord record) {}
    public void proposeLazily(DepotRecord record) {}
    public OpenEntry proposeInPlace(boolean awaited) { return null; }
    public void afterCommit(Runnable action) {}
    public void confirm(Runnable action) {}
    public boolean overloaded() { return false; }
    public Headroom headroom() { return null; }
    public void send(int group, Frame frame) {}
    public boolean reachable(int group) { return false; }
    public boolean connected(int group) { return false; }
    public boolean hasRoom(int group) { return false; }
    public Grant grantFrom(int group) { return null; }
    public boolean reportedDown(int depot, String host) { return false; }
    public void count(Counter counter) {}
    public void event(String kind, String subject, String text) {}
}
