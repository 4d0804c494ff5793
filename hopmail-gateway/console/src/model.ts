// The shapes of the API's answers, as openapi.json describes them.

export type Role = "read" | "send" | "admin" | "granted";

export type Right = "status" | "read" | "send" | "operate" | "hold" | "approve" | "deploy" | "administer" | "command";

export interface Grant {
  holder: string;
  right: Right;
  region: string;
  prefix: string;
}

export interface Caller {
  name: string;
  role: Role;
  /** Those of its role. */
  rights: Right[];
  grants: Grant[];
  authority: string;
}

export interface Status {
  balancingOff: boolean;
  cluster: string;
  time: string;
  bundle: number;
  canary: { id: number; version: number; share: number } | null;
  agentTypes: string[];
  /** A count that is null is unknown, since a depot has no leader. */
  totals: Record<"agents" | "mailbox" | "outbox" | "effects" | "pointers" | "parcels", number | null>;
  rates: Rates | null;
  alerts: Alert[];
  backlogs: Backlog[];
  servers: Server[];
  groups: Group[];
  layout: { trial: boolean; groupSize: number; near: string[]; groupsMoving: number; cannotSurvive: string[] };
  /** With those that `alerts` leaves out. */
  alertCount: number;
  regions: { name: string; tally: Tally; districts: { depot: number; tally: Tally }[] }[];
  /** Empty in a large fleet. */
  hosts: Host[];
}

export type DrainTally = Record<"hosts" | "draining" | "drainKnown" | "agentsToDrain" | "parked", number>;
export type Tally = DrainTally & Record<"up" | "down" | "unknown" | "moving" | "agents", number>;

export interface HostPage {
  hosts: Host[];
  matches: number;
  next: string | null;
}

export interface Rates {
  perSecond: Record<string, number>;
  latency: { p50Millis: number; p99Millis: number; p999Millis: number } | null;
  flows: Flow[];
}

export interface Flow {
  from: string;
  to: string;
  perSecond: number;
}

export interface Backlog {
  depot: number;
  messages: number;
  bytes: number;
  ageSeconds: number;
  bytesPerSecond: number;
  /** Negative unless it grows. */
  secondsLeft: number;
  largest: { agent: string; host: string; messages: number; bytes: number; ageSeconds: number }[];
}

export interface Alert {
  kind: string;
  subject: string;
  detail: string;
}

export interface Server {
  name: string;
  address: string;
  region: string;
  machine: string;
  site: string;
  up: boolean;
  retiring: boolean;
  leads: number;
  standing: { rank: number; delayMicros: number; load: number; room: number; slow: string } | null;
}

export interface Group {
  id: number;
  kind: "roster" | "home" | "depot";
  health: "healthy" | "degraded" | "stalled";
  agents: number | null;
  leader: string;
  waitingFor: string;
  members: { server: string; state: "ok" | "down" | "unverified" | "behind" | "fenced" | "joining" | "leaving" }[];
}

export interface Host {
  name: string;
  region: string;
  depot: number;
  state: "up" | "down" | "unknown";
  draining: boolean;
  drainKnown: boolean;
  movingFrom: number | null;
  agents: number | null;
  parked: number | null;
}

export const PHASES = ["running", "hopping", "unseated", "parked", "paused", "retiring"] as const;

export interface Agent {
  name: string;
  type: string;
  location: { host: string; depot: number; incarnation: number };
  phase: (typeof PHASES)[number];
  problem: string;
  turns: number;
  mailbox: number;
  outbox: number;
  timers: number;
  stateBytes: number;
  trail: { time: string; host: string; incarnation: number; cause: string }[];
  waiting: { sender: string; kind: string; bytes: number; sent: string }[];
  effects: {
    id: string;
    connector: string;
    device: string;
    unknown: boolean;
    host: string;
    attempts: number;
    lastError: string;
  }[];
}

export interface AgentPage {
  agents: Agent[];
  next: string | null;
}

export type Value = { value: unknown } | { base64: string };

export interface AgentState {
  values: Record<string, Value>;
}

export interface AuditEntry {
  time: string;
  operator: string;
  action: string;
  subject: string;
  detail: string;
}

export type Message = Value & { kind: string };

export interface Failure {
  id: string;
  what: string;
  bytes: number;
  content: Message | null;
  error: string;
}

export interface Diagnosis {
  failure: Failure | null;
  timers: { name: string; due: string }[];
  receivers: { name: string; messages: number; bytes: number; reason: string }[];
  commands: { effect: string; bytes: number; content: Message | null }[];
  skipped: { failure: Failure; time: string; operator: string; resendable: boolean }[];
}

export interface Retried {
  agent: string;
  outcome: "passed" | "failed" | "unknown" | "resumed" | "stale" | "denied";
  detail: string;
}

export interface ClusterEvent {
  time: string;
  server: string;
  kind: string;
  subject: string;
  text: string;
}
