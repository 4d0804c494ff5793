import { actionButton } from "../actions";
import { call, describe, poll } from "../api";
import { el, fill, table } from "../dom";
import { repeat } from "../feed";
import { clock } from "../format";
import { agentLink } from "../links";
import type { Caller, Message } from "../model";
import type { Page } from "../page";
import { messageView } from "../values";

interface ApprovalRequest {
  agent: string;
  effect: string;
  host: string;
  device: string;
  command: Message;
  deadline: string;
  cause: string;
  approvers: string[];
  missing: number;
}

const HEADINGS = ["Device", "Command", "Agent", "Recorded on", "Deadline", "Approved by", "#Still needs", ""];
const COMMAND_CHARS = 200;

/** The commands that wait for a second person. */
export const approvalsPage: Page = ({ caller, signal }) => {
  const list = el("div", "card");
  const show = ({ requests, complete }: { requests: ApprovalRequest[]; complete: boolean }) => [
    table(
      HEADINGS,
      requests.map((each) => row(caller, each)),
      complete ? "No command waits for approval." : "",
    ),
    !complete && el("p", "problem", "There may be more: a depot did not answer, or has more than one list holds."),
  ];
  const complain = (error: unknown) => [el("p", "problem", describe(error))];
  repeat(
    async () => fill(list, ...(await poll<Parameters<typeof show>[0]>("/v1/approvals").then(show, complain))),
    signal,
  );
  return el("div", "stack", el("div", "title", el("h1", "", "Approvals")), list);
};

function row(
  caller: Caller,
  { agent, effect, host, device, command, deadline, cause, approvers, missing }: ApprovalRequest,
) {
  const place = `${device} at ${host || "any host"}`;
  const approve = () => ({
    question: `Approve this command of ${agent} for ${place}?`,
    fields: [messageView(command)],
    danger: true,
    perform: () => call("POST", "/v1/approvals", { agent, effect }).then(() => "Approved"),
  });
  return [
    place,
    messageView(command, COMMAND_CHARS),
    agentLink(agent),
    cause,
    clock(deadline),
    approvers.join(", "),
    String(missing),
    actionButton(caller, "approve", "Approve", approve, effect),
  ];
}
