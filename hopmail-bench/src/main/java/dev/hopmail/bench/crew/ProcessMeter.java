package dev.hopmail.bench.crew;

import com.sun.management.OperatingSystemMXBean;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.wire.Futures;
import dev.hopmail.runtime.fault.Puppet;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Adds up what this machine's processes use, across their restarts. */
final class ProcessMeter {
    private static final int LOG_LINES = 12;
    private static final int PAGE_BYTES = 4096;

    private static final class Life {
        long cpuMicros;
        volatile long socketBytes;
        volatile long segments;
        boolean host;
    }

    private final Map<Long, Life> lives = new HashMap<>();
    private final Set<Long> mourned = new HashSet<>();

    /** {@code meantToRun} tells the processes that no event has stopped. */
    synchronized Reply.Usage measure(Collection<Puppet> processes, Predicate<Puppet> meantToRun) {
        long resident = 0;
        long hostResident = 0;
        List<String> deaths = new ArrayList<>();
        for (Puppet process : processes) {
            long pid = process.pid();
            if (process.running()) {
                Life life = lives.computeIfAbsent(pid, _ -> new Life());
                life.host = Naming.isHost(process.name());
                life.cpuMicros = Math.max(
                        life.cpuMicros,
                        ProcessHandle.of(pid).map(ProcessMeter::cpuMicros).orElse(0L));
                Futures.handle(
                        process.counters(),
                        (bytes, failure) -> life.socketBytes = failure == null ? bytes.written() : 0);
                if (!life.host) {
                    var _ = process.segments().thenAccept(count -> life.segments = Math.max(life.segments, count));
                }
                long bytes = residentBytes(pid);
                resident += bytes;
                hostResident += life.host ? bytes : 0;
            } else if (meantToRun.test(process) && !process.running() && mourned.add(pid)) {
                deaths.add(process.name() + " ended by itself:\n" + endOfLog(process));
            }
        }
        double load =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
        return new Reply.Usage(
                sum(life -> life.host ? 0 : life.cpuMicros),
                sum(life -> life.host ? life.cpuMicros : 0),
                cpuMicros(ProcessHandle.current()),
                resident,
                hostResident,
                sum(life -> life.socketBytes),
                sum(life -> life.segments),
                (int) Math.round(100 * Math.max(0, load)),
                deaths);
    }

    private long sum(ToLongFunction<Life> figure) {
        return lives.values().stream().mapToLong(figure).sum();
    }

    private static long cpuMicros(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1_000;
    }

    /** 0 where the system does not tell, or the process has just gone. */
    private static long residentBytes(long pid) {
        try {
            return Long.parseLong(Files.readString(Path.of("/proc", Long.toString(pid), "statm"))
                            .split(" ", -1)[1])
                    * PAGE_BYTES;
        } catch (IOException e) {
            return 0;
        }
    }

    /** From the last error if there is one, since a stack trace begins with its cause. */
    static String endOfLog(Puppet process) {
        try {
            List<String> lines = new String(Files.readAllBytes(process.log()), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            int error = IntStream.range(0, lines.size())
                    .filter(i -> lines.get(i).contains("ERROR"))
                    .max()
                    .orElse(lines.size() - LOG_LINES);
            return lines.stream().skip(Math.max(0, error)).limit(LOG_LINES).collect(Collectors.joining("\n"));
        } catch (IOException e) {
            return "its log cannot be read: " + e.getMessage();
        }
    }
}
