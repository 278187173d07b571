// Keeps the page up to date.

import {
  getJson,
  hasToken,
  keepToken,
  NeedsAnotherToken,
  NeedsToken,
  NO_ANSWER,
  NoAnswer,
  Refused,
  request,
} from "./api.js";
import {
  askMembers,
  awaitsHost,
  fewestCopies,
  hasNoCopyToSpare,
  silentMembers,
  tooFewHosts,
} from "./copies.js";
import {
  byId,
  capSize,
  cell,
  count,
  counted,
  duration,
  hostChip,
  html,
  megabits,
  numberCell,
  phaseBadge,
  shortId,
  show,
  size,
  typedIn,
  withCode,
} from "./dom.js";
import { check, failureNote, sumUp, trace } from "./probes.js";
import { drawRing, idBeside, idUnder } from "./ring.js";
import { addReading, currentRate, drawTraffic, recentRate, requestRate } from "./traffic.js";

/** Under the second for which a node that has left still says so. */
const REFRESH_MS = 800;
/** After this, what the page shows is marked as old, though the node may yet answer. */
const PATIENCE_MS = 2000;
const PROBE_MS = 2000;
/** A large ring's peer list is megabytes, so it is read less often. */
const REFRESH_MS_PER_PEER = 3;

/** After this, what a check or a summary found is dimmed, and taken off the ring. */
const FINDINGS_LIFE_MS = 60_000;
/** In a larger ring some node is always coming or going, which outdates no findings. */
const STEADY_NODES_MAX = 300;
const OUTAGES = { no_quorum: "Ranges have no quorum", cut_off: "Can't reach the ring" };
const NO_COPY_TO_SPARE =
  "One more loss could stop a range here. If that lasts, bring its members back, or add nodes on other hosts.";
const MALFORMED_TOKEN =
  "A token is one word of ASCII, with no space. From a line of a token file, paste only the first word.";

/** @type {Scene | undefined} */
let scene;
let peersDue = 0;
/** A node that is cut off can't tell from its own state, so it is not called ready before it has read the ring. */
let hasProbed = false;
let isPolling = false;
let tokensTried = 0;
/** When each output was found, and the node's health then. */
const findings = /** @type {Map<string, {at: number, health: string}>} */ (new Map());
/** The outputs that say that the node did not answer. */
const unanswered = /** @type {Set<string>} */ (new Set());
let tracedKey = /** @type {string | undefined} */ (undefined);

/** @param {Partial<Scene>} changes */
function changeScene(changes) {
  if (scene) drawRing(Object.assign(scene, changes));
}

/** @type {(tone: string, words: string, problems: string[], advice?: string) => void} */
function showState(tone, words, problems, advice = "") {
  byId("advice").hidden = !advice;
  show("advice", advice);
  byId("state").className = `badge ${tone}`;
  show("state", words);
  show("problems", ...problems.map((problem) => html("li", "", ...withCode(problem))));
}

/** @type {(used: number, cap: number | null) => string} */
const against = (used, cap) => `${size(used)}${cap === null ? "" : ` of ${capSize(cap)}`}`;

/** @param {Status} status */
const healthOf = ({ problems, ranges, process, known_peers }) =>
  [
    problems.length > 0,
    process.outage,
    ranges.every(({ phase }) => phase === "settled"),
    Math.min(known_peers, STEADY_NODES_MAX),
  ].join();

/** @type {(status: Status | undefined, askedAt: number) => void} */
function ageFindings(status, askedAt) {
  for (const [output, { at, health }] of findings) {
    const age = Date.now() - at;
    if (age > FINDINGS_LIFE_MS || !status || (askedAt > at && health !== healthOf(status)))
      byId(output).classList.add("stale");
    const isOld = byId(output).classList.contains("stale");
    show(
      `${output}-age`,
      `${duration(Math.max(1, Math.round(age / 1000)))} ago${isOld ? ", and out of date" : ""}`,
    );
    if (isOld && output === "checked" && scene) scene.findings = [];
  }
}

/** @param {Status} status */
function showNode(status) {
  const { ranges, process, problems } = status;
  const hosts = scene?.hosts ?? 0;
  hasProbed &&= status.ready;
  document.title = `${status.host} · Ringkeep`;
  show(
    "identity",
    hostChip(status),
    html("code", "", shortId(status.id)),
    ` at ${status.addr} · ${process.gateway ? "gateway · " : ""}version ${process.version}`,
  );
  if (process.outage && !status.leaving) showState("bad", OUTAGES[process.outage], problems);
  else if (ranges.some(({ phase }) => phase === "no_quorum")) showState("bad", OUTAGES.no_quorum, problems);
  else if (hasNoCopyToSpare(status) && !status.leaving) {
    if (problems.length > 0) showState("bad", "No copy to spare", problems);
    else showState("busy", "No copy to spare", [], NO_COPY_TO_SPARE);
  } else if (problems.length > 0) showState("bad", "Needs attention", problems);
  else if (status.leaving) showState("busy", "Leaving", []);
  else if (hasProbed) showState("good", "Ready", [], tooFewHosts(hosts, status.replicas));
  else showState("busy", "Connecting", []);

  const settled = ranges.filter(({ phase }) => phase === "settled").length;
  const [copyCap, copyRate] = [
    process.upload_cap_bytes_per_second,
    recentRate("ringkeep_copy_sent_bytes_total"),
  ];
  const holdings = {
    "Records here": count(ranges.reduce((sum, { keys }) => sum + keys, 0)),
    "Ranges settled": `${settled} of ${ranges.length}`,
    "Fewest copies of a range": fewestCopies(status),
    "Sending copies": `${megabits(copyRate)}${copyCap === null ? "" : ` of ${megabits(copyCap)}`} Mbit/s`,
  };
  const figures = {
    ...(process.gateway ? { "This node is a gateway": "It holds no records" } : holdings),
    "Requests a second": count(requestRate()),
    "Disk used": against(process.disk_bytes, process.disk_cap_bytes),
    "Sending in all, last minute": `${megabits(process.sent_bytes_per_second)} Mbit/s`,
    "Sent in 30 days": against(process.month_sent_bytes, process.traffic_cap_bytes),
    "Up for": duration(process.uptime_seconds),
  };
  show(
    "figures",
    ...Object.entries(figures).map(([name, value]) =>
      html("div", "", html("dt", "", name), html("dd", "", value)),
    ),
  );

  const [into, out] = ["received", "sent"].map((way) =>
    size(currentRate(`ringkeep_copy_${way}_bytes_total`)),
  );
  const waiting = ranges.filter((range) => awaitsHost(range, hosts)).length;
  const moving =
    ranges.filter(({ phase }) => ["moving", "copying", "handing_over"].includes(phase)).length - waiting;
  show(
    "handoffs",
    moving
      ? `${counted(moving, "handoff")} in progress: ${into}/s in, ${out}/s out`
      : "no handoff in progress",
    waiting ? `; ${counted(waiting, "range")} waiting for another host` : "",
  );
  show("ranges", ...ranges.map((range) => rangeRow(range, hosts)));
  showRelaying(process.relaying);
}

/** @param {Relaying} relaying */
function showRelaying({ relays, tenants, advice, relayed_bytes, forwarded_bytes, shed_bytes }) {
  /** @type {(words: string, peers: Peer[], cost: string) => HTMLElement[]} */
  const row = (words, peers, cost) => {
    const chips = peers.map((peer) => hostChip({ ...peer, host: peer.host || shortId(peer.id) }));
    return peers.length > 0 ? [html("p", "", `${words} `, ...chips, html("span", "note", ` ${cost}`))] : [];
  };
  const passed = `${size(forwarded_bytes)} passed on and ${size(shed_bytes)} shed since it started`;
  byId("relay-card").hidden = relays.length + tenants.length === 0;
  show(
    "relaying",
    ...row("Peers reach this node through", relays, `${size(relayed_bytes)} sent through relays`),
    ...row("This node relays for", tenants, passed),
    ...(advice ? [html("p", "note", `That is enough. Directly, ${advice}, if you can.`)] : []),
  );
}

/** @type {(range: HeldRange, hosts: number) => HTMLElement} */
function rangeRow(range, hosts) {
  const { start, end, phase, owning, keys, bytes, members, waiting_for, blank, restarted } = range;
  const silent = silentMembers(range);
  const absent = waiting_for.length > 0 ? { "waits for": waiting_for } : { "no answer from": silent };
  const present = members.filter(({ id }) => ![...waiting_for, ...silent].some((peer) => peer.id === id));
  const awaited = Object.entries({ ...absent, "no vote": blank, restarted }).flatMap(([words, peers]) =>
    peers.length > 0 ? [html("span", "bad", `${words} `), ...peers.map(hostChip)] : [],
  );
  return html(
    "tr",
    "",
    cell(html("code", "", `${shortId(start)} → ${shortId(end)}`)),
    cell(
      phaseBadge(awaitsHost(range, hosts) ? "founding" : phase),
      html("span", "note", owning ? " orderer" : ""),
    ),
    numberCell(count(keys)),
    numberCell(size(bytes)),
    cell(...present.map(hostChip), ...awaited),
  );
}

async function refresh() {
  const askedAt = Date.now();
  const overdue = setInterval(showSilence, PATIENCE_MS);
  /** @type {[Status, string]} */
  const [status, metrics] = await Promise.all([
    getJson("/v1/status"),
    request("/metrics").then((reply) => reply.text()),
  ]).finally(() => clearInterval(overdue));
  addReading(metrics);
  scene ??= { status, peers: [], hosts: 0, focus: status.id, findings: [] };
  showNode(status);
  drawTraffic();
  ageFindings(status, askedAt);
  changeScene({ status });
  byId("dashboard").classList.remove("stale");
  for (const output of unanswered) show(output, html("p", "note", "The node answers again. Ask once more."));
  unanswered.clear();
}

function markOld() {
  byId("dashboard").classList.add("stale");
  ageFindings(undefined, Date.now());
}

function showSilence() {
  markOld();
  showState("bad", "No answer", [`The node gives no status, so what is shown is old. ${NO_ANSWER}`]);
}

/** @param {unknown} error */
function showFailure(error) {
  const last = scene?.status;
  markOld();
  hasProbed = false;
  if (last?.leaving && last.ranges.length === 0 && !last.leave_waits) {
    showState("good", "Left the ring", []);
    endTrace(html("p", "note", "This node has left the ring. Trace keys on another."));
  } else if (error instanceof Refused) showState("bad", "Not serving", [error.message]);
  else showSilence();
}

async function keepFresh() {
  let needsToken = false;
  const tokensBefore = tokensTried;
  isPolling = true;
  try {
    if (!document.hidden || !scene) await refresh();
  } catch (error) {
    needsToken = error instanceof NeedsToken;
    const refusal = `The node did not accept that token${tokensTried > 1 ? ` (try ${tokensTried})` : ""}.`;
    if (error instanceof NeedsAnotherToken)
      showState("busy", "Locked", [`Use another token: ${error.message}`]);
    else if (needsToken) showState("busy", "Locked", hasToken() ? [refusal] : []);
    else showFailure(error);
  }
  const [wasLocked, wasHidden] = [!byId("login").hidden, byId("dashboard").hidden];
  byId("login").hidden = !needsToken;
  byId("dashboard").hidden = needsToken || !scene;
  if (needsToken && !wasLocked) byId("token").focus();
  else if (wasLocked && wasHidden && !byId("dashboard").hidden) byId("state").focus();
  // Signing in starts this again.
  isPolling = !needsToken || tokensTried > tokensBefore;
  if (isPolling) setTimeout(keepFresh, REFRESH_MS);
}

/**
 * Repeats what may take long, so that it never holds up the node's own status.
 * @param {() => Promise<unknown>} work
 */
async function keepProbing(work) {
  const isWatched = !document.hidden && !byId("dashboard").hidden;
  // The status shows why a node fails to answer.
  if (isWatched) await work().catch(() => {});
  setTimeout(keepProbing, isWatched ? PROBE_MS : PROBE_MS / 10, work);
}

async function readPeers() {
  if (Date.now() < peersDue) return;
  const { peers, hosts } = await getJson("/v1/peers");
  peersDue = Date.now() + REFRESH_MS_PER_PEER * peers.length;
  changeScene({ peers, hosts });
}

/** @param {HTMLElement[]} notes */
function endTrace(...notes) {
  tracedKey = undefined;
  show("traced", ...notes);
  if (scene) delete scene.traced;
}

async function retrace() {
  const key = tracedKey;
  if (key === undefined) return;
  const { located, parts } = await trace(key);
  if (key !== tracedKey) return;
  show("traced", ...parts);
  changeScene({ traced: located });
}

/**
 * A disabled button would lose the keyboard's focus.
 * @type {(event: Event, button: string, output: string, work: () => Promise<void>) => Promise<void>}
 */
async function probe(event, button, output, work) {
  event.preventDefault();
  if (byId(button).ariaDisabled === "true") return;
  byId(button).ariaDisabled = "true";
  show(output, html("p", "note", "Asking the ring…"));
  unanswered.delete(output);
  await work().catch((error) => {
    show(output, failureNote(error));
    if (error instanceof NoAnswer) unanswered.add(output);
  });
  byId(button).ariaDisabled = "false";
}

/**
 * For a walk of the ring, whose findings are not kept up to date.
 * @type {(button: string, output: string, work: () => Promise<void>) => void}
 */
function offerWalk(button, output, work) {
  byId(button).addEventListener("click", (event) =>
    probe(event, button, output, async () => {
      findings.delete(output);
      show(`${output}-age`);
      byId(output).classList.remove("stale");
      await work();
      // The node learns from a check, so the status from before it would outdate it at once.
      const health = healthOf(await getJson("/v1/status"));
      findings.set(output, { at: Date.now(), health });
    }),
  );
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = typedIn("token").trim();
  if (!/^[!-~]+$/.test(token)) return showState("busy", "Locked", [MALFORMED_TOKEN]);
  keepToken(token);
  tokensTried += 1;
  if (!isPolling) keepFresh();
});
byId("trace").addEventListener("submit", (event) =>
  probe(event, "trace-button", "traced", async () => {
    tracedKey = typedIn("key");
    await retrace();
    if (scene?.traced) changeScene({ focus: scene.traced.key_id });
  }),
);
byId("key").addEventListener("input", () => {
  if (typedIn("key") === "") endTrace();
});
offerWalk("check", "checked", async () => {
  changeScene({ findings: [] });
  changeScene({ findings: await check() });
});
offerWalk("sum-up", "summed", async () => {
  await sumUp();
  // A far range may have mended with no sign in this node's status.
  if (scene?.findings.length) byId("checked").classList.add("stale");
});
byId("ring").addEventListener("click", (event) => changeScene({ focus: idUnder(event) }));
for (const [button, step] of Object.entries({ back: -1, on: 1 })) {
  byId(button).addEventListener("click", () => scene && changeScene({ focus: idBeside(scene, step) }));
}
keepFresh();
keepProbing(readPeers);
keepProbing(retrace);
keepProbing(async () => scene && askMembers(scene.status));
keepProbing(async () => {
  const wasReady = scene?.status.ready;
  const status = await getJson("/v1/status?probe=true");
  hasProbed = Boolean(wasReady);
  showNode(status);
});
