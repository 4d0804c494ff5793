import { call, describe } from "../api";
import { el, fill, table } from "../dom";
import { repeat } from "../feed";
import { clock } from "../format";
import type { AuditEntry } from "../model";
import type { Page } from "../page";

export const auditPage: Page = ({ signal }) => {
  const list = el("div", "card");
  const show = ({ entries }: { entries: AuditEntry[] }) => {
    const rows = entries.map(({ time, operator, action, subject, detail }) => [
      clock(time),
      operator,
      action,
      subject,
      detail,
    ]);
    fill(list, table(["Time", "Operator", "Action", "Subject", "Detail"], rows, "No operator has done anything yet."));
  };
  const complain = (error: unknown) => fill(list, el("p", "problem", describe(error)));
  repeat(() => call<{ entries: AuditEntry[] }>("GET", "/v1/audit?limit=500").then(show, complain), signal, 5000);
  return el("div", "stack", el("div", "title", el("h1", "", "Audit trail")), list);
};
