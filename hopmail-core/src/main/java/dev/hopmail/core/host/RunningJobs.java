package dev.hopmail.core.host;

import java.util.ArrayList;
import java.util.List;

/** The jobs that have been handed to a thread and have not ended: a set in which each job knows its own place. */
final class RunningJobs {
    static final int NONE = -1;

    private final List<Job> jobs = new ArrayList<>();

    void add(Job job) {
        job.slot = jobs.size();
        jobs.add(job);
    }

    boolean contains(Job job) {
        return job.slot != NONE;
    }

    void remove(Job job) {
        if (contains(job)) {
            Job last = jobs.getLast();
            jobs.set(job.slot, last);
            last.slot = job.slot;
            jobs.removeLast();
            job.slot = NONE;
        }
    }

    int size() {
        return jobs.size();
    }

    List<Job> copy() {
        return List.copyOf(jobs);
    }
}
