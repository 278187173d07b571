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
  blank: Peer[];
  restarted: Peer[];
};

type Relaying = {
  reach: "open" | "hidden" | "tunnelled";
  relays: Peer[];
  tenants: Peer[];
  advice: string | null;
  relayed_bytes: number;
  forwarded_bytes: number;
  shed_bytes: number;
};

type Status = Peer & {
  ranges: HeldRange[];
  ready: boolean;
  leaving: boolean;
  leave_waits: boolean;
  problems: string[];
  replicas: number;
  known_peers: number;
  process: {
    version: string;
    uptime_seconds: number;
    gateway: boolean;
    disk_bytes: number;
    disk_cap_bytes: number | null;
    sent_bytes_per_second: number;
    upload_cap_bytes_per_second: number | null;
    month_sent_bytes: number;
    traffic_cap_bytes: number | null;
    outage: "no_quorum" | "cut_off" | null;
    relaying: Relaying;
  };
};

type Located = { key_id: string; owner: Peer; replicas: Peer[]; hops: number };
type Finding = { detail: string; end: string | null; nodes: Peer[] };

type Check = {
  ok: boolean;
  nodes: number;
  hosts: number;
  healthy_ranges: number;
  keys: number;
  totals_are_partial: boolean;
  unreachable: Peer[];
  problem_count: number;
  problems: Finding[];
};

type Writer = { node: Peer; invitation: string | null; puts: number; deletes: number };

type Ring = {
  nodes: number;
  hosts: number;
  replicas: number;
  unreachable_nodes: number;
  full_nodes: number;
  hidden_nodes: number;
  versions: Record<string, number>;
  zones: Record<string, number>;
  disk_used_bytes: number;
  disk_room_bytes: number;
  ranges_short_of_copies: number;
  ranges_at_risk: number;
  lost_nodes: number;
  ranges_without_quorum: number;
  gets_per_second: number;
  writes_per_second: number;
  failures_per_second: number;
  top_writers: Writer[];
  top_deleters: Writer[];
  nodes_needing_attention: number;
  attention: { node: Peer; problems: string[] }[];
};

/** All that the ring is drawn from. `focus` is an ID. */
type Scene = {
  status: Status;
  peers: Peer[];
  hosts: number;
  focus: string;
  traced?: Located;
  findings: Finding[];
};
