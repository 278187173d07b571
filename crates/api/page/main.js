// Keeps the page up to date.

import { getJson, hasToken, keepToken, NeedsToken, reason, request, WAIT_MS } from "./api.js";
import {
  byId,
  cell,
  count,
  counted,
  duration,
  hostChip,
  html,
  numberCell,
  phaseBadge,
  shortId,
  show,
  size,
  typedIn,
} from "./dom.js";
import { check, sumUp, trace } from "./probes.js";
import { drawRing, idBeside, idUnder } from "./ring.js";
import { addReading, currentRate, drawTraffic, requestRate } from "./traffic.js";

const REFRESH_MS = 1000;
/** After this, what the page shows is marked as old, though the node may yet answer. */
const PATIENCE_MS = 2000;
const PROBE_MS = 2000;
/** A large ring's peer list is megabytes, so it is read less often. */
const REFRESH_MS_PER_PEER = 3;

const CUT_OFF =
  "No read through this node reaches enough replicas, so its clients get errors. Saved records are not lost by this. " +
  "Check this machine's network, and then run `ringkeep ring` through another node.";

/** @type {Scene | undefined} */
let scene;
let peersDue = 0;
/** Whether a read through the node reaches a quorum. A node that is cut off can't tell from its own state. */
let reachesRing = /** @type {boolean | undefined} */ (undefined);
let tracedKey = /** @type {string | undefined} */ (undefined);

/** @param {Partial<Scene>} changes */
function changeScene(changes) {
  if (scene) drawRing(Object.assign(scene, changes));
}

/** @type {(tone: string, words: string, problems: string[]) => void} */
function showState(tone, words, problems) {
  byId("state").className = `badge ${tone}`;
  show("state", words);
  show("problems", ...problems.map((problem) => html("li", "", problem)));
}

/** @type {(used: number, cap: number | null, unit?: string) => string} */
const against = (used, cap, unit = "") =>
  `${size(used)}${unit}${cap === null ? "" : ` of ${size(cap)}${unit}`}`;

/** @param {Status} status */
function copies({ ranges, replicas }) {
  const current = ranges.filter(({ phase }) => phase !== "handing_over");
  const counts = current.map(({ members, waiting_for }) => members.length - waiting_for.length);
  return counts.length > 0 ? `${Math.min(...counts)} of ${replicas}` : "None here";
}

/** @param {Status} status */
function showNode(status) {
  const { ranges, process, problems } = status;
  document.title = `${status.host} · Ringkeep`;
  show(
    "identity",
    hostChip(status),
    html("code", "", shortId(status.id)),
    ` at ${status.addr} · version ${process.version}`,
  );
  const isFounding = ranges.some(({ phase }) => phase === "founding");
  if (reachesRing === false && !isFounding && !status.leaving)
    showState("bad", "Can't reach the ring", [CUT_OFF, ...problems]);
  else if (problems.length > 0) showState("bad", "Needs attention", problems);
  else if (status.leaving) showState("busy", "Leaving", []);
  else showState(reachesRing ? "good" : "busy", reachesRing ? "Ready" : "Connecting", []);

  const settled = ranges.filter(({ phase }) => phase === "settled").length;
  const figures = {
    "Records here": count(ranges.reduce((sum, { keys }) => sum + keys, 0)),
    "Ranges settled": `${settled} of ${ranges.length}`,
    "Fewest copies of a range": copies(status),
    "Requests a second": count(requestRate()),
    "Disk used": against(process.disk_bytes, process.disk_cap_bytes),
    Sending: against(process.sent_bytes_per_second, process.upload_cap_bytes_per_second, "/s"),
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
  const moving = ranges.filter(({ phase }) => ["moving", "copying", "handing_over"].includes(phase)).length;
  show(
    "handoffs",
    moving
      ? `${counted(moving, "handoff")} in progress: ${into}/s in, ${out}/s out`
      : "no handoff in progress",
  );
  show("ranges", ...ranges.map(rangeRow));
}

/** @param {HeldRange} range */
function rangeRow({ start, end, phase, owning, keys, bytes, members, waiting_for, blank, restarted }) {
  const awaited = Object.entries({ "waits for": waiting_for, "no vote": blank, restarted }).flatMap(
    ([words, peers]) => (peers.length > 0 ? [html("span", "bad", `${words} `), ...peers.map(hostChip)] : []),
  );
  return html(
    "tr",
    "",
    cell(html("code", "", `${shortId(start)} → ${shortId(end)}`)),
    cell(phaseBadge(phase), html("span", "note", owning ? " owner" : "")),
    numberCell(count(keys)),
    numberCell(size(bytes)),
    cell(...members.map(hostChip), ...awaited),
  );
}

async function refresh() {
  const overdue = setTimeout(() => showTrouble("It has not answered for over two seconds."), PATIENCE_MS);
  /** @type {[Status, string]} */
  const [status, metrics] = await Promise.all([
    getJson("/v1/status"),
    request("/metrics").then((reply) => reply.text()),
  ]).finally(() => clearTimeout(overdue));
  addReading(metrics);
  scene ??= { status, peers: [], hosts: 0, focus: status.id, findings: [] };
  showNode(status);
  drawTraffic();
  changeScene({ status });
  byId("dashboard").classList.remove("stale");
}

/** @param {string} why */
function showTrouble(why) {
  byId("dashboard").classList.add("stale");
  showState("bad", "No answer", [`The node gives no status, so what is shown is old. ${why}`]);
}

async function keepFresh() {
  let needsToken = false;
  try {
    if (!document.hidden || !scene) await refresh();
  } catch (error) {
    needsToken = error instanceof NeedsToken;
    if (needsToken) showState("busy", "Locked", hasToken() ? ["The node did not accept that token."] : []);
    else showTrouble(reason(error));
  }
  const [wasLocked, wasHidden] = [!byId("login").hidden, byId("dashboard").hidden];
  byId("login").hidden = !needsToken;
  byId("dashboard").hidden = needsToken || !scene;
  if (needsToken && !wasLocked) byId("token").focus();
  else if (wasLocked && wasHidden && !byId("dashboard").hidden) byId("key").focus();
  // Signing in starts this again.
  if (!needsToken) setTimeout(keepFresh, REFRESH_MS);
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
  await work().catch((error) => show(output, html("p", "bad", `That failed: ${reason(error)}`)));
  byId(button).ariaDisabled = "false";
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  keepToken(typedIn("token").trim());
  keepFresh();
});
byId("trace").addEventListener("submit", (event) =>
  probe(event, "trace-button", "traced", async () => {
    tracedKey = typedIn("key");
    await retrace();
    if (scene?.traced) changeScene({ focus: scene.traced.key_id });
  }),
);
byId("check").addEventListener("click", (event) =>
  probe(event, "check", "checked", async () => changeScene({ findings: await check() })),
);
byId("sum-up").addEventListener("click", (event) => probe(event, "sum-up", "summed", sumUp));
byId("ring").addEventListener("click", (event) => changeScene({ focus: idUnder(event) }));
for (const [button, step] of Object.entries({ back: -1, on: 1 })) {
  byId(button).addEventListener("click", () => scene && changeScene({ focus: idBeside(scene, step) }));
}
keepFresh();
keepProbing(readPeers);
keepProbing(retrace);
keepProbing(async () => {
  reachesRing = (await fetch("/readyz", { signal: AbortSignal.timeout(WAIT_MS) })).ok;
});
