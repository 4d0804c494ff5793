package dev.hopmail.bench.workload;

import dev.hopmail.api.Limits;
import dev.hopmail.bench.workload.Expect.Bound;
import dev.hopmail.bench.workload.WorkloadEvent.Action;
import dev.hopmail.runtime.cluster.TomlTable;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Reads a workload file. Anything wrong with it throws {@link IllegalArgumentException}, with the line and the cause. */
public final class WorkloadFile {
    /** Room that a bench agent needs beside a payload, and beside its state. */
    private static final int OVERHEAD_BYTES = 64;

    private static final int STATE_BYTES = Limits.STATE_BYTES - (1 << 20);
    private static final int MOST_AGENTS = 50_000_000;
    private static final int MOST_OCCURRENCES = 10_000_000;
    private static final double USUALLY_FROZEN = 0.7;

    private final Section top;
    private final long warmup;
    private final long duration;
    private final int hosts;
    private final List<Integer> regions;
    private final List<AgentGroup> groups = new ArrayList<>();
    private final Set<String> names = new HashSet<>();

    private WorkloadFile(Section top) {
        this.top = top;
        warmup = top.time("warmup", "5s");
        duration = top.span("duration", 30_000_000);
        hosts = (int) top.integer("hosts", 6, 1, 1_000_000);
        regions = regions();
    }

    public static Workload read(Path file) {
        try {
            return parse(file.toString(), Files.readString(file));
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException("there is no workload file " + file, e);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not UTF-8 text; save it as UTF-8", e);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    public static Workload parse(String file, String text) {
        return new WorkloadFile(new Section("", TomlTable.parse(Path.of(file), file + " line ", text))).workload();
    }

    private Workload workload() {
        long seed = top.integer("seed", 1, Long.MIN_VALUE, Long.MAX_VALUE);
        long settle = top.time("settle", "30s");
        List<Section> agentTables = top.sections("agents", true);
        List<Section> trafficTables = top.sections("traffic", true);
        List<Section> eventTables = top.sections("event", false);
        List<Section> expectTables = top.sections("expect", false);
        top.finish();
        agentTables.forEach(section -> groups.add(group(section)));
        List<Traffic> traffic = IntStream.range(0, trafficTables.size())
                .mapToObj(i -> traffic(trafficTables.get(i), i))
                .toList();
        return new Workload(
                seed,
                warmup,
                duration,
                settle,
                regions,
                List.copyOf(groups),
                traffic,
                eventTables.stream().map(this::event).toList(),
                expectTables.stream().map(this::expect).toList());
    }

    private List<Integer> regions() {
        if (!top.raw("regions").isArray()) {
            int count = (int) top.integer("regions", 1, 1, hosts);
            return IntStream.range(0, count)
                    .mapToObj(i -> hosts / count + (i < hosts % count ? 1 : 0))
                    .toList();
        }
        List<Integer> sizes = new ArrayList<>();
        for (JsonNode element : top.raw("regions")) {
            long size = element.isIntegralNumber() && element.canConvertToLong() ? element.asLong() : 0;
            top.require(size >= 1 && size <= hosts, "regions", "each region needs from 1 to " + hosts + " hosts");
            sizes.add((int) size);
        }
        long sum = sizes.stream().mapToLong(Integer::longValue).sum();
        top.require(sum == hosts, "regions", "the counts add up to " + sum + ", but hosts is " + hosts);
        return sizes;
    }

    private AgentGroup group(Section table) {
        int first = groups.isEmpty() ? 0 : groups.getLast().agents().end();
        AgentGroup.Form form = table.text("form", "raw", AgentGroup.Form::parse);
        boolean raw = form == AgentGroup.Form.RAW;
        AgentGroup group = new AgentGroup(
                name(table, "agents"),
                new Range(first, first + (int) table.integer("count", 240, 1, MOST_AGENTS - first)),
                table.mix("state", "4KiB", Units::size),
                form,
                raw ? (int) Math.min(table.text("dirty", "64B", Units::size), STATE_BYTES) : 1,
                fixedSelector(table, "where"),
                table.raw("hop").isString() && table.raw("hop").asString().equals("never")
                        ? 0
                        : table.span("hop", 30_000_000),
                table.flag("stay"),
                table.share("local", 0.8),
                table.mix("work", "0ms", Units::time),
                table.share("breaker", 0));
        table.finish();
        table.require(raw || group.state().largest() <= 4 << 20, "state", "the limit for typed state is 4MiB");
        table.require(group.state().largest() <= STATE_BYTES, "state", "the limit is " + (STATE_BYTES >> 20) + "MiB");
        table.require(
                Math.min(group.dirty(), group.state().largest()) <= Limits.TURN_BYTES - (2 << 20),
                "dirty",
                "the limit is " + ((Limits.TURN_BYTES >> 20) - 2) + "MiB");
        return group;
    }

    private Traffic traffic(Section table, int index) {
        String name = name(table, "traffic" + index);
        int clients = table.text("from", "", text -> text.startsWith("external:") ? count(text, 1) : 0);
        Traffic stream = new Traffic(
                name,
                clients > 0 ? Traffic.EXTERNAL : groupIndex(table, "from"),
                clients,
                groupIndex(table, "to"),
                table.text("pick", "uniform", WorkloadFile::pick),
                table.number("rate", 480, 0, 1e9),
                table.mix("payload", "256B", Units::size),
                table.share("reply", 0),
                table.share("relay", 0),
                timing(table));
        table.finish();
        int receivers = groups.get(stream.to()).agents().size();
        table.require(
                stream.payload().largest() <= Limits.MESSAGE_BYTES - OVERHEAD_BYTES,
                "payload",
                "the limit is " + (Limits.MESSAGE_BYTES - OVERHEAD_BYTES)
                        + "B, which leaves room for the bench's header");
        table.require(
                stream.reply().value() + stream.relay().value() < 1,
                "reply",
                "reply and relay must add up to less than 1");
        table.require(clients == 0 || stream.reply().value() == 0, "reply", "must be 0 for an external stream");
        table.require(
                receivers > 1 || (stream.from() != stream.to() && stream.relay().value() == 0),
                "to",
                "the group has one agent, which cannot send to itself");
        if (stream.pick() instanceof Traffic.Crew(int size)) {
            table.require(stream.from() == stream.to(), "pick", "crews need from and to to be the same group");
            table.require(
                    receivers % size == 0,
                    "pick",
                    "the group's " + receivers + " agents do not divide into crews of " + size);
        }
        return stream;
    }

    private static Traffic.Pick pick(String text) {
        if (text.equals("uniform")) {
            return new Traffic.Uniform();
        } else if (text.startsWith("crew:")) {
            return new Traffic.Crew(count(text, 2));
        } else if (text.matches("zipf:(\\d{1,6}(\\.\\d*)?|\\.\\d+)")) {
            return new Traffic.Zipf(Real.of(Double.parseDouble(text.substring("zipf:".length()))));
        }
        throw new IllegalArgumentException("\"" + text + "\" is not \"uniform\", \"zipf:S\" or \"crew:N\"");
    }

    /** The number after the colon. */
    private static int count(String text, int least) {
        String digits = text.substring(text.indexOf(':') + 1);
        if (!digits.matches("\\d{1,8}") || Integer.parseInt(digits) < least) {
            throw new IllegalArgumentException(
                    "\"" + text + "\" needs a whole number, " + least + " or more, after the colon");
        }
        return Integer.parseInt(digits);
    }

    private Timing timing(Section table) {
        boolean timed = table.has("at");
        long at = timed ? table.time("at", "5s") : -warmup;
        long length = table.span("for", Timing.ENDLESS);
        long every = table.span("every", 0);
        table.require(at < duration, "at", "is not before the end of duration, so it would never happen");
        table.require(every == 0 || (timed && length < every), "every", "needs at, and a shorter for");
        table.require(!table.has("times") || every > 0, "times", "needs every");
        long fit = every == 0 ? 1 : Math.ceilDiv(duration - at, every);
        table.require(fit <= MOST_OCCURRENCES, "every", "gives more than " + MOST_OCCURRENCES + " occurrences");
        long times = table.integer("times", fit, 1, Integer.MAX_VALUE);
        table.require(times <= fit, "times", "only " + fit + " fit before the end of duration");
        return new Timing(timed, at, length, every, (int) times);
    }

    private WorkloadEvent event(Section table) {
        Action action = table.text("do", "kill", text -> Units.choice(Action.class, text));
        Selector on = selector(table, "on", "any:1");
        int group = groupIndex(table, "agents");
        int size = action == Action.ADD_SERVER || action.stops()
                ? Integer.MAX_VALUE
                : groups.get(group).agents().size();
        WorkloadEvent event = new WorkloadEvent(
                action,
                on,
                group,
                (int) table.integer("count", size, 1, size),
                table.text("disk", "intact", text -> Units.choice(WorkloadEvent.Disk.class, text)),
                table.has("peer") ? fixedSelector(table, "peer") : null,
                table.time("delay", "0ms"),
                table.time("jitter", "0ms"),
                table.share("loss", 0),
                table.has("mbit") ? table.number("mbit", 0, 0.001, 1e9) : Real.of(0),
                table.text("skew", "0ms", Units::signedTime),
                table.number("drift", 0, -0.99, 100),
                table.number("frozen", USUALLY_FROZEN, 0.01, 0.99),
                timing(table));
        table.finish();
        onlyFor(
                table,
                event,
                "count",
                event.count() != size,
                Action.FAULT,
                Action.ADD_SERVER,
                Action.KILL,
                Action.BLACKOUT,
                Action.PAUSE);
        onlyFor(table, event, "disk", event.disk() != WorkloadEvent.Disk.INTACT, Action.KILL, Action.BLACKOUT);
        onlyFor(table, event, "peer", event.peer() != null, Action.PARTITION, Action.ONE_WAY, Action.LINK);
        onlyFor(table, event, "delay", event.delay() != 0, Action.LINK, Action.SLOW_DISK);
        onlyFor(table, event, "jitter", event.jitter() != 0, Action.LINK);
        onlyFor(table, event, "loss", event.loss().value() != 0, Action.LINK);
        onlyFor(table, event, "mbit", event.mbit().value() != 0, Action.LINK);
        onlyFor(table, event, "skew", event.skew() != 0, Action.CLOCK);
        onlyFor(table, event, "frozen", event.frozen().value() != USUALLY_FROZEN, Action.STARVE);
        table.require(
                action != Action.ADD_SERVER || on.kind().maySelectServers(),
                "on",
                "add_server adds one beside each selected server, and " + on.text() + " selects only hosts");
        table.require(
                action != Action.BACKUP || !table.has("on"), "on", "has no effect on backup, which copies all groups");
        onlyFor(table, event, "drift", event.drift().value() != 0, Action.CLOCK);
        table.require(
                on.kind().selectsHosts() || (action != Action.DRAIN && action != Action.FAULT),
                "on",
                Units.word(action) + " needs hosts, and " + on.text() + " selects only servers");
        return event;
    }

    private static void onlyFor(Section table, WorkloadEvent event, String key, boolean set, Action... actions) {
        table.require(
                !set || List.of(actions).contains(event.action()),
                key,
                "has no effect on " + Units.word(event.action()) + "; it is for "
                        + Arrays.stream(actions).map(Units::word).collect(Collectors.joining(", ")));
    }

    private Expect expect(Section table) {
        String of = table.text("of", "", text -> text);
        table.require(!table.has("of") || names.contains(of), "of", "no group or stream is named \"" + of + "\"");
        long from = table.time("at", "0s");
        long to = Math.min(duration, from + table.span("for", Timing.ENDLESS));
        boolean bystanders = table.flag("bystanders");
        Map<Bound, Real> bounds = new EnumMap<>(Bound.class);
        for (Bound bound : Bound.values()) {
            String key = Units.word(bound);
            if (table.has(key)) {
                bounds.put(
                        bound,
                        switch (bound) {
                            case P99, P999, MAX, RECOVER, DRAIN -> Real.of((double) table.time(key, "25ms"));
                            case HOST_MEMORY ->
                                Real.of(table.text(key, "512MiB", Units::size).doubleValue());
                            case HOPS -> table.share(key, 0);
                            case SLOWDOWN, TAIL, HOST_CORES, HOST_MBIT -> table.number(key, 0, 0, 1e9);
                        });
            }
        }
        table.finish();
        return new Expect(of, from, to, bystanders, bounds);
    }

    private String name(Section table, String absent) {
        String name = table.text("name", absent, text -> text);
        table.require(!name.isEmpty(), "name", "must not be empty");
        table.require(names.add(name), "name", "\"" + name + "\" is already the name of a group or a stream");
        return name;
    }

    private int groupIndex(Section table, String key) {
        List<String> all = groups.stream().map(AgentGroup::name).toList();
        String name = table.text(key, all.getFirst(), text -> text);
        table.require(
                all.contains(name),
                key,
                "no group is named \"" + name + "\"; the groups are " + String.join(", ", all));
        return all.indexOf(name);
    }

    private Selector selector(Section table, String key, String absent) {
        return table.text(key, absent, text -> Selector.parse(text, hosts, regions.size()));
    }

    private Selector fixedSelector(Section table, String key) {
        Selector selector = selector(table, key, "all");
        table.require(
                selector.kind().fixed(), key, "must be an all, host: or region: selector, not " + selector.text());
        return selector;
    }
}
