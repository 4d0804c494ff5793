package dev.hopmail.client;

import java.util.List;

/**
 * The commands that wait for an approval which the caller may give.
 *
 * @param requests the earliest deadline first
 * @param complete false if a depot did not answer, or has more than one answer holds
 */
public record ApprovalRequests(List<ApprovalRequest> requests, boolean complete) {}
