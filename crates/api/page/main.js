// Keeps the page up to date.

import { getJson, hasToken, keepToken, NeedsToken, reason, request } from "./api.js";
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
import { check, trace } from "./probes.js";
import { drawRing, idUnder } from "./ring.js";
import { addReading, currentRate, drawTraffic, requestRate } from "./traffic.js";

const REFRESH_MS = 1000;
/** A large ring's peer list is megabytes, so it is read less often. */
const REFRESH_MS_PER_PEER = 3;

/** @type {Scene | undefined} */
let scene;
let peersDue = 0;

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
  if (problems.length > 0) showState("bad", "Needs attention", problems);
  else showState(status.leaving ? "busy" : "good", status.leaving ? "Leaving" : "Ready", []);

  const settled = ranges.filter(({ phase }) => phase === "settled").length;
  const figures = {
    "Records here": count(ranges.reduce((sum, { keys }) => sum + keys, 0)),
    "Ranges settled": `${settled} of ${ranges.length}`,
    "Copies of each record": count(status.replicas),
    "Requests a second": count(requestRate()),
    "Disk used": size(process.disk_bytes),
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
function rangeRow({ start, end, phase, owning, keys, bytes, members, waiting_for }) {
  const awaited =
    waiting_for.length > 0 ? [html("span", "bad", "waits for "), ...waiting_for.map(hostChip)] : [];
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
  /** @type {Status} */
  const status = await getJson("/v1/status");
  addReading(await (await request("/metrics")).text());
  scene ??= { status, peers: [], focus: status.id, findings: [] };
  if (Date.now() >= peersDue) {
    scene.peers = (await getJson("/v1/peers")).peers;
    peersDue = Date.now() + REFRESH_MS_PER_PEER * scene.peers.length;
  }
  showNode(status);
  drawTraffic();
  changeScene({ status });
}

async function keepFresh() {
  let needsToken = false;
  try {
    if (!document.hidden || !scene) await refresh();
    byId("dashboard").classList.remove("stale");
  } catch (error) {
    needsToken = error instanceof NeedsToken;
    byId("dashboard").classList.add("stale");
    if (needsToken) showState("busy", "Locked", hasToken() ? ["The node did not accept that token."] : []);
    else showState("bad", "No answer", [`The node gives no status: ${reason(error)}`]);
  }
  byId("login").hidden = !needsToken;
  byId("dashboard").hidden = needsToken || !scene;
  // Signing in starts this again.
  if (!needsToken) setTimeout(keepFresh, REFRESH_MS);
}

/** @type {(event: Event, button: string, output: string, work: () => Promise<void>) => Promise<void>} */
async function probe(event, button, output, work) {
  event.preventDefault();
  document.querySelector(button)?.toggleAttribute("disabled", true);
  show(output, html("p", "note", "Asking the ring…"));
  await work().catch((error) => show(output, html("p", "bad", `That failed: ${reason(error)}`)));
  document.querySelector(button)?.toggleAttribute("disabled", false);
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  keepToken(typedIn("token").trim());
  byId("login").hidden = true;
  keepFresh();
});
byId("trace").addEventListener("submit", (event) =>
  probe(event, "#trace button", "traced", async () => {
    const traced = await trace(typedIn("key"));
    changeScene({ traced, focus: traced.key_id });
  }),
);
byId("check").addEventListener("click", (event) =>
  probe(event, "#check", "checked", async () => changeScene({ findings: await check() })),
);
byId("ring").addEventListener("click", (event) => changeScene({ focus: idUnder(event) }));
keepFresh();
