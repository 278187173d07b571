//! The numbers behind `/metrics`.

use std::time::Duration;

use prometheus::core::Collector;
use prometheus::{
    Counter, Gauge, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec,
    Opts, Registry, TextEncoder,
};
use ringkeep_core::{
    Answer, Change, Failure, Hold, Kind, RangePhase, Reach, Request, RequestCounts, Response, Spending,
    Status, Write,
};
use ringkeep_node::{Handle, Report};

use crate::check::Findings;

const WAIT_BUCKETS: [f64; 16] =
    [0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0, 2.5, 5.0, 10.0];
const OPERATIONS: [&str; 6] = ["get", "put", "delete", "scan", "locate", "inspect"];
const OUTCOMES: [&str; 3] = ["ok", "refused", "unknown"];
const PHASES: [(RangePhase, &str); 6] = [
    (RangePhase::Settled, "settled"),
    (RangePhase::Moving, "moving"),
    (RangePhase::Copying, "copying"),
    (RangePhase::HandingOver, "handing_over"),
    (RangePhase::Founding, "founding"),
    (RangePhase::NoQuorum, "no_quorum"),
];

/// Indexes [`OPERATIONS`].
#[derive(Clone, Copy)]
pub(crate) enum Operation {
    Get,
    Put,
    Delete,
    Scan,
    Locate,
    Inspect,
}

impl Operation {
    pub fn of(request: &Request) -> Operation {
        match request {
            Request::Get { .. } | Request::Measure { .. } | Request::Aged { .. } => Operation::Get,
            Request::Write(write) => Operation::of_write(write),
            Request::Scan { .. } => Operation::Scan,
            Request::Locate { .. } => Operation::Locate,
            _ => Operation::Inspect,
        }
    }

    pub fn of_write(write: &Write) -> Operation {
        if write.change == Change::Delete { Operation::Delete } else { Operation::Put }
    }
}

pub(crate) struct PortMetrics {
    pub open: IntGauge,
    pub shed: IntCounter,
}

pub(crate) struct Metrics {
    node: Handle,
    registry: Registry,
    /// Looked up once, since a lookup by label costs more than the count.
    requests: [([IntCounter; OUTCOMES.len()], Histogram); OPERATIONS.len()],
    open: IntGaugeVec,
    shed: IntCounterVec,
    pub denied: IntCounter,
    aged: IntCounter,
}

fn opts(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("ringkeep")
}

fn add<C: Collector + Clone + 'static>(registry: &Registry, metric: prometheus::Result<C>) -> C {
    let metric = metric.expect("metric names are valid");
    registry.register(Box::new(metric.clone())).expect("metric names are distinct");
    metric
}

impl Metrics {
    pub fn new(node: Handle) -> Metrics {
        let registry = Registry::new();
        let counts = opts("requests_total", "Client requests that entered here, one for each key.");
        let counts = add(&registry, IntCounterVec::new(counts, &["op", "outcome"]));
        let waits = HistogramOpts::from(opts("request_seconds", "How long client requests waited."));
        let waits = add(&registry, HistogramVec::new(waits.buckets(WAIT_BUCKETS.into()), &["op"]));
        let open = opts("client_connections", "Open client connections.");
        let shed = opts("client_connections_shed_total", "Connections closed for want of sockets or memory.");
        let denied = opts("client_denials_total", "Requests turned away for their token or origin.");
        let aged = opts("aged_answers_total", "Gets that allowed an age, and that a copy answered.");
        Metrics {
            node,
            requests: OPERATIONS.map(|op| {
                (
                    OUTCOMES.map(|outcome| counts.with_label_values(&[op, outcome])),
                    waits.with_label_values(&[op]),
                )
            }),
            open: add(&registry, IntGaugeVec::new(open, &["protocol"])),
            shed: add(&registry, IntCounterVec::new(shed, &["protocol"])),
            aged: add(&registry, IntCounter::with_opts(aged)),
            denied: add(&registry, IntCounter::with_opts(denied)),
            registry,
        }
    }

    pub fn port(&self, protocol: &str) -> PortMetrics {
        PortMetrics {
            open: self.open.with_label_values(&[protocol]),
            shed: self.shed.with_label_values(&[protocol]),
        }
    }

    pub fn record(&self, operation: Operation, answer: &Answer, wait: Duration) {
        let ([ok, refused, unknown], waits) = &self.requests[operation as usize];
        match answer {
            Ok(_) => ok.inc(),
            Err(Failure::OutcomeUnknown) => unknown.inc(),
            Err(_) => refused.inc(),
        }
        if let Ok(Response::Aged(..)) = answer {
            self.aged.inc();
        }
        self.count_for_ring(operation, 1, answer.is_err());
        waits.observe(wait.as_secs_f64());
    }

    /// For those that a port turns away itself.
    pub fn count_refused(&self, operation: Operation, keys: usize) {
        let ([_, refused, _], _) = &self.requests[operation as usize];
        refused.inc_by(keys as u64);
        self.count_for_ring(operation, keys as u64, true);
    }

    fn count_for_ring(&self, operation: Operation, keys: u64, have_failed: bool) {
        let (gets, writes) = match operation {
            Operation::Get => (keys, 0),
            Operation::Put | Operation::Delete => (0, keys),
            _ => return,
        };
        self.node.count_requests(RequestCounts { gets, writes, failures: keys * u64::from(have_failed) });
    }

    pub fn render(
        &self,
        status: Option<&Status>,
        report: &Report,
        problems: usize,
        buffered: usize,
        findings: Option<&Findings>,
    ) -> String {
        let now = Snapshot(Registry::new());
        now.gauge("problems", "Matters that need a person; /v1/status names them.", problems as f64);
        now.gauge("client_buffer_bytes", "Bytes lent to large requests and replies.", buffered as f64);
        now.describe_process(report);
        now.describe_delays(report);
        status.inspect(|status| now.describe_node(status));
        findings.inspect(|findings| now.describe_ring(findings));
        let families = [self.registry.gather(), now.0.gather()].concat();
        TextEncoder::new().encode_to_string(&families).expect("gathered families are complete")
    }
}

/// The figures that are read at the time of a scrape.
struct Snapshot(Registry);

impl Snapshot {
    fn gauge(&self, name: &str, help: &str, value: f64) {
        add(&self.0, Gauge::with_opts(opts(name, help))).set(value);
    }

    fn counter(&self, name: &str, help: &str, value: f64) {
        add(&self.0, Counter::with_opts(opts(name, help))).inc_by(value);
    }

    fn describe_process(&self, report: &Report) {
        let build = opts("build_info", "Always 1.").const_label("version", report.version);
        add(&self.0, Gauge::with_opts(build)).set(1.0);
        self.gauge("uptime_seconds", "Time since the process started.", report.uptime.as_secs_f64());
        self.gauge("disk_used_bytes", "The size of the data folder.", report.disk_bytes as f64);
        self.gauge("disk_free_bytes", "Free space on the data folder's disk.", report.disk_free_bytes as f64);
        self.counter("disk_sync_seconds_total", "Time spent syncing.", report.sync_time.as_secs_f64());
        report
            .disk_cap
            .inspect(|&cap| self.gauge("disk_cap_bytes", "The cap on the data folder.", cap as f64));
        let (traffic, relaying) = (report.traffic, &report.relaying);
        for (name, help, value) in [
            (
                "hidden",
                "1 if peers call this node through relays.",
                usize::from(relaying.reach != Reach::Open),
            ),
            (
                "tunnelled",
                "1 if it calls them through relays too.",
                usize::from(relaying.reach == Reach::Tunnelled),
            ),
            ("relays", "Open nodes that relay for this one.", relaying.relays.len()),
            ("relay_tenants", "Hidden nodes that this one relays for.", relaying.tenants.len()),
        ] {
            self.gauge(name, help, value as f64);
        }
        self.gauge(
            "peer_addresses_met",
            "Distinct peer addresses in the last 30 s.",
            traffic.addresses_met as f64,
        );
        for (name, help, value) in [
            ("disk_syncs_total", "Batches synced to the disk.", report.syncs),
            ("peer_sent_packets_total", "Packets sent to peers.", traffic.packets_sent),
            ("peer_received_packets_total", "Packets received from peers.", traffic.packets_received),
            (
                "peer_rejected_packets_total",
                "Malformed, replayed or uninvited packets.",
                traffic.packets_rejected,
            ),
            (
                "peer_dropped_packets_total",
                "Packets lost to full queues or failed connections.",
                traffic.packets_dropped,
            ),
            ("peer_sent_bytes_total", "Bytes sent to peers.", traffic.bytes_sent),
            (
                "peer_relayed_bytes_total",
                "The part of those that went through relays.",
                traffic.relayed_bytes_sent,
            ),
            ("relay_forwarded_bytes_total", "Bytes passed on for hidden nodes.", traffic.forwarded_bytes),
            ("relay_shed_bytes_total", "Bytes not passed on, for want of budget.", traffic.shed_bytes),
            ("peer_received_bytes_total", "Bytes received from peers.", traffic.bytes_received),
        ] {
            self.counter(name, help, value as f64);
        }
    }

    fn describe_delays(&self, Report { rounds, delays, .. }: &Report) {
        let [inbox, line] = [rounds.inbox_wait, delays.line_wait].map(|it| it.as_secs_f64());
        for (name, help, value) in [
            ("inbox_wait_seconds_total", "Reads' waits for the protocol's thread.", inbox),
            ("rounds_total", "Rounds of the protocol's thread.", rounds.count as f64),
            ("full_rounds_total", "Those that took all the requests that one may.", rounds.full as f64),
            ("line_wait_seconds_total", "Requests' waits from then until they began.", line),
            ("hub_gets_total", "Gets of hot keys that went by another node.", delays.hub_gets as f64),
        ] {
            self.counter(name, help, value);
        }
        let holds = opts("line_holds_total", "Times that the next request could not begin.");
        let holds = add(&self.0, IntCounterVec::new(holds, &["cause"]));
        for (hold, cause) in Hold::ALL {
            holds.with_label_values(&[cause]).inc_by(delays.holds[hold as usize]);
        }
    }

    fn describe_ring(&self, Findings { began, ring, .. }: &Findings) {
        let versions = IntGaugeVec::new(opts("ring_versions", "Nodes that run each release."), &["version"]);
        let zones = IntGaugeVec::new(opts("ring_zones", "Nodes with each zone label."), &["zone"]);
        for (gauges, counts) in [(add(&self.0, versions), &ring.versions), (add(&self.0, zones), &ring.zones)]
        {
            counts.iter().for_each(|(name, nodes)| gauges.with_label_values(&[name]).set(*nodes as i64));
        }
        let worst_loss = ring.worst_losses.iter().map(|loss| loss.ranges_without_quorum).max();
        for (name, help, value) in [
            ("nodes", "Ring nodes that answered.", ring.nodes),
            (
                "unreachable_nodes",
                "Nodes that others spoke of, and that didn't answer.",
                ring.unreachable_nodes,
            ),
            ("full_nodes", "Nodes that take no more ranges.", ring.full_nodes),
            ("hidden_nodes", "Nodes that are called through relays.", ring.hidden_nodes),
            ("altered_nodes", "Nodes whose disk or memory has changed records.", ring.altered_nodes),
            ("nodes_needing_attention", "Nodes that report a problem.", ring.nodes_needing_attention),
            ("keys", "Live records, each counted once.", ring.keys),
            ("disk_used_bytes", "The size of all data folders.", ring.disk_used_bytes),
            ("disk_room_bytes", "What all disks and caps leave.", ring.disk_room_bytes),
            (
                "ranges_short_of_copies",
                "Ranges with a member silent, copying or missing.",
                ring.ranges_short_of_copies,
            ),
            ("ranges_at_risk", "Ranges that one more loss would stop.", ring.ranges_at_risk),
            (
                "ranges_without_quorum",
                "Ranges that can't be served.",
                ring.ranges_without_quorum + ring.ranges_awaiting_hosts,
            ),
            ("worst_loss_ranges", "Ranges that one failure domain could stop.", worst_loss.unwrap_or(0)),
            (
                "top_deleter_deletes",
                "Recent deletes by one node.",
                ring.top_deleters.first().map_or(0, |it| it.deletes),
            ),
        ] {
            self.gauge(&format!("ring_{name}"), help, value as f64);
        }
        self.gauge("ring_gets_per_second", "Recent gets through all ring nodes.", ring.gets_per_second);
        self.gauge("ring_writes_per_second", "Recent writes through all ring nodes.", ring.writes_per_second);
        self.gauge("ring_failures_per_second", "Those of both that failed.", ring.failures_per_second);
        self.gauge("ring_age_seconds", "Time since the walk for these began.", began.elapsed().as_secs_f64());
    }

    fn describe_node(&self, status: &Status) {
        let ranges = IntGaugeVec::new(opts("ranges", "Ranges that this node holds a copy of."), &["phase"]);
        let ranges = add(&self.0, ranges);
        for (phase, name) in PHASES {
            let count = status.ranges.iter().filter(|range| range.phase == phase).count();
            ranges.with_label_values(&[name]).set(count as i64);
        }
        let held = || status.ranges.iter();
        for (name, help, value) in [
            ("ready", "1 if the node takes requests for any key.", status.ready.into()),
            ("leaving", "1 if the node is handing its ranges over for good.", status.leaving.into()),
            ("disk_stalled", "1 if a sync or the reads have hung for too long.", status.disk_stalled.into()),
            ("altered_records", "Records that this node's disk or memory has changed.", status.altered),
            ("replicas", "The copies that the ring keeps of each record.", status.replicas.into()),
            ("known_peers", "Live peers that this node knows of.", status.known_peers.into()),
            ("keys", "Live records held here.", held().map(|range| range.keys).sum::<u64>()),
            ("record_bytes", "The size of the records held here.", held().map(|range| range.bytes).sum()),
            ("tombstones", "Deletions not yet collected.", held().map(|range| range.tombstones).sum()),
        ] {
            self.gauge(name, help, value as f64);
        }
        let Spending { sent, shed, rate } = status.spending;
        self.gauge("uplink_bytes_per_second", "What this node has learned that it may send.", rate as f64);
        for (name, help, bytes) in [
            ("message_sent_bytes_total", "Messages sent to peers.", sent),
            ("message_shed_bytes_total", "Messages dropped for want of uplink.", shed),
        ] {
            let counters = add(&self.0, IntCounterVec::new(opts(name, help), &["kind"]));
            for (kind, label) in Kind::ALL {
                counters.with_label_values(&[label]).inc_by(bytes[kind as usize]);
            }
        }
        let counters = status.counters;
        for (name, help, value) in [
            ("roster_changes_total", "Rosters that this node installed.", counters.roster_changes),
            ("claims_total", "Ranges that this node took over.", counters.claims),
            ("copy_sent_bytes_total", "Bytes of ranges copied to peers.", counters.copied_bytes_sent),
            (
                "copy_received_bytes_total",
                "Bytes of ranges copied from peers.",
                counters.copied_bytes_received,
            ),
            ("slow_gets_total", "Gets that needed more than one round of reads.", counters.slow_gets),
            (
                "redirected_writes_total",
                "Writes that first went to the wrong node.",
                counters.redirected_writes,
            ),
            ("finger_lookups_total", "Lookups made by fingers.", counters.finger_lookups),
        ] {
            self.counter(name, help, value as f64);
        }
        let slowed = counters.slowed_ms as f64 / 1000.0;
        self.counter(
            "slowed_seconds_total",
            "Time by which upkeep was put off for want of a processor.",
            slowed,
        );
    }
}
