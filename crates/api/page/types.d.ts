// The parts of /openapi.json that the page reads.

type Peer = { id: string; addr: string; host: string };
type Phase = "settled" | "moving" | "copying" | "handing_over" | "founding" | "no_quorum";

type HeldRange = {
  start: string;
  end: string;
  keys: number;
  bytes: number;
  digest: string;
  phase: Phase;
  owning: boolean;
  members: Peer[];
  waiting_for: Peer[];
};

type Status = Peer & {
  ranges: HeldRange[];
  ready: boolean;
  leaving: boolean;
  problems: string[];
  replicas: number;
  process: { version: string; uptime_seconds: number; disk_bytes: number; gateway: boolean };
};

type Located = { key_id: string; owner: Peer; replicas: Peer[]; hops: number };
type Finding = { detail: string; end: string | null; nodes: Peer[] };

type Check = {
  ok: boolean;
  nodes: number;
  hosts: number;
  healthy_ranges: number;
  keys: number;
  problem_count: number;
  problems: Finding[];
};

/** All that the ring is drawn from. `focus` is an ID. */
type Scene = { status: Status; peers: Peer[]; focus: string; traced?: Located; findings: Finding[] };
