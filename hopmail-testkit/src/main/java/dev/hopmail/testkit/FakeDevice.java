package dev.hopmail.testkit;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Spool;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** A connector that remembers what it was told to do, and can be made to misbehave. */
public final class FakeDevice implements Connector {
    private final boolean storesIds;
    private final Map<String, Result> results = new HashMap<>();
    private final List<Command> actions = new ArrayList<>();
    private final Queue<String> refusals = new ArrayDeque<>();
    private final Map<List<String>, Value> values = new HashMap<>();
    private final Map<String, Inlet> inlets = new HashMap<>();
    private final Map<String, String> firstHosts = new TreeMap<>();
    private int answersToLose;
    private boolean shared;
    private boolean unreachable;
    private Runnable beforeResult = this::requireFaults;

    private FakeDevice(boolean storesIds) {
        this.storesIds = storesIds;
    }

    /** Like a gateway that recognises a repeated command. Hopmail retries it until it answers. */
    public static FakeDevice storingIds() {
        return new FakeDevice(true);
    }

    /** Like a Modbus coil. Hopmail never retries it, so a lost answer makes the outcome unknown. */
    public static FakeDevice withoutIds() {
        return new FakeDevice(false);
    }

    /** Makes it one gateway for all hosts. Otherwise it stands for a device at each host, and effects are bound to one. */
    public FakeDevice sharedByAllHosts() {
        shared = true;
        return this;
    }

    /** What reads of that device give, on any host. */
    public void setValue(String device, Object value) {
        values.put(List.of(device), Value.of(value));
    }

    /** What reads of that device give on one host. */
    public void setValue(String host, String device, Object value) {
        values.put(List.of(host, device), Value.of(value));
    }

    /** While it is unreachable, no command or read is sent to it. */
    public void setReachable(boolean reachable) {
        unreachable = !reachable;
    }

    /** The commands that it has carried out, in order. Each names the host at which it acted. */
    public List<Command> actions() {
        beforeResult.run();
        return List.copyOf(actions);
    }

    /** The next command is dealt with as usual, but its answer never arrives. The test fails if it reads a result first. */
    public void loseNextAnswer() {
        answersToLose++;
    }

    /** The next new command is refused, and not carried out. The test fails if it reads a result first. */
    public void refuseNext(String reason) {
        refusals.add(reason);
    }

    /** The source of that device's own events at that host. Pass its futures to {@link TestCluster#deliver}, which
     * assigns a device that has no host to the first that reported it. An event whose declaration is missing or wrong is
     * refused, where a real host would keep it waiting.
     */
    public Source events(String host, String device) {
        return inletFor(host, device).source(device).retrying((_, failure) -> failure.problem() != Problem.CONFLICT);
    }

    /** That device's spool at that host. Pass its futures to {@link TestCluster#forward}. */
    public Spool spool(String host, String device) {
        return inletFor(host, device).spool(device);
    }

    private Inlet inletFor(String host, String device) {
        firstHosts.putIfAbsent(device.split("/", 2)[0], host);
        return Objects.requireNonNull(inlets.get(host), () -> host + " has not started this connector");
    }

    void beforeEachResult(Runnable check) {
        beforeResult = check;
    }

    boolean awaitsFault() {
        return answersToLose > 0 || !refusals.isEmpty();
    }

    void requireFaults() {
        if (awaitsFault()) {
            String call = answersToLose > 0 ? "loseNextAnswer" : "refuseNext";
            throw new AssertionError(call + " met no command. " + Ambush.ADVICE);
        }
    }

    /** By device, the first host at which it has reported events. */
    Map<String, String> firstHosts() {
        return firstHosts;
    }

    @Override
    public void start(Inlet inlet) {
        inlets.put(inlet.host(), inlet);
    }

    @Override
    public boolean storesIds() {
        return storesIds;
    }

    @Override
    public boolean shared() {
        return shared;
    }

    @Override
    public CompletableFuture<Result> perform(Command command) {
        if (unreachable) {
            return noConnection();
        }
        Result result = storesIds ? results.computeIfAbsent(command.id(), _ -> act(command)) : act(command);
        if (answersToLose > 0) {
            answersToLose--;
            return CompletableFuture.failedFuture(new TimeoutException("the device's answer was lost"));
        }
        return CompletableFuture.completedFuture(result);
    }

    @Override
    public CompletableFuture<Value> read(Command query) {
        if (unreachable) {
            return noConnection();
        }
        Value anywhere = values.getOrDefault(List.of(query.device()), Value.refused(query.device() + " has no value"));
        return CompletableFuture.completedFuture(values.getOrDefault(List.of(query.host(), query.device()), anywhere));
    }

    private static <T> CompletableFuture<T> noConnection() {
        return CompletableFuture.failedFuture(AttemptException.notSent("the device is unreachable"));
    }

    private Result act(Command command) {
        String refusal = refusals.poll();
        if (refusal != null) {
            return new Result(false, refusal);
        }
        actions.add(command);
        return new Result(true, "");
    }
}
