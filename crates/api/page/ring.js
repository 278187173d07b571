// Draws the ring, and a close-up of one stretch of it.

import {
  count,
  counted,
  describePeer,
  hostChip,
  hostColour,
  html,
  PHASES,
  shortId,
  show,
  svg,
  tinted,
} from "./dom.js";

const RADIUS = 190;
/** Past this many nodes their arcs would be hairlines, so the ring shows how many lie in each sector. */
const ARCS_MAX = 300;
const SECTORS = 120;
const CLOSE_UP_NODES = 10;
const PREFIX_DIGITS = 12;

/**
 * How far round the ring an ID lies, from 0 to 1.
 * @param {string} id
 */
const turnOf = (id) => Number.parseInt(id.slice(0, PREFIX_DIGITS), 16) / 16 ** PREFIX_DIGITS;

/** @type {(start: string, end: string) => number} */
const shareOf = (start, end) => (start === end ? 1 : (turnOf(end) - turnOf(start) + 1) % 1);

/** @type {(turn: number, radius: number) => {x: number, y: number}} */
const point = (turn, radius) => ({
  x: radius * Math.sin(turn * 2 * Math.PI),
  y: -radius * Math.cos(turn * 2 * Math.PI),
});

/** @type {(turn: number, radius: number) => string} */
const at = (turn, radius) => Object.values(point(turn, radius)).join(" ");

/** @param {MouseEvent} click */
export function idUnder({ clientX, clientY, currentTarget }) {
  const { left, top, width, height } = /** @type {Element} */ (currentTarget).getBoundingClientRect();
  const turn = (Math.atan2(clientX - left - width / 2, top + height / 2 - clientY) / (2 * Math.PI) + 1) % 1;
  return Math.floor(turn * 16 ** PREFIX_DIGITS)
    .toString(16)
    .padStart(PREFIX_DIGITS, "0");
}

/** @type {(from: number, share: number, radius: number, style: Record<string, string | number>, title: string) => SVGElement} */
function arc(from, share, radius, style, title) {
  const length = Math.max(share - Math.min(0.003, share / 4), 0.002);
  const bend = `A ${radius} ${radius} 0 ${length > 0.5 ? 1 : 0} 1`;
  const d = `M ${at(from, radius)} ${bend} ${at(from + length, radius)}`;
  return svg("path", { d, ...style }, svg("title", {}, title));
}

/** @type {(id: string, radius: number, tone: string, title: string) => SVGElement} */
function dot(id, radius, tone, title) {
  const { x, y } = point(turnOf(id), radius);
  return svg("circle", { cx: x, cy: y, r: 6, class: tone }, svg("title", {}, title));
}

/** @type {(peers: Peer[], index: number) => string} */
const rangeStart = (peers, index) => peers[(index + peers.length - 1) % peers.length].id;

/** @param {Peer[]} peers */
const ownerArcs = (peers) =>
  peers.map((peer, index) => {
    const start = rangeStart(peers, index);
    const style = { color: hostColour(peer.host), "stroke-width": 26 };
    return arc(turnOf(start), shareOf(start, peer.id), RADIUS, style, describePeer(peer));
  });

/** @param {Peer[]} peers */
function densityBars(peers) {
  const sectors = new Array(SECTORS).fill(0);
  for (const peer of peers) sectors[Math.floor(turnOf(peer.id) * SECTORS)] += 1;
  const most = Math.max(...sectors);
  return sectors.map((nodes, sector) => {
    const height = (28 * nodes) / most;
    const style = { class: "faint", opacity: 0.55, "stroke-width": height };
    return arc(sector / SECTORS, 1 / SECTORS, RADIUS - 13 + height / 2, style, counted(nodes, "node"));
  });
}

/** @type {(id: string, tone: string, label: string, radius: number) => SVGElement[]} */
const pin = (id, tone, label, radius) => [
  dot(id, radius, tone, shortId(id)),
  svg("text", { ...point(turnOf(id), radius + (radius > RADIUS ? 24 : -24)), class: tone }, label),
];

/** @param {Scene} scene */
function traceMarks({ status, traced }) {
  if (!traced) return [];
  const inner = RADIUS - 36;
  const chords = traced.replicas.map(({ id }) => {
    const d = `M ${at(turnOf(status.id), inner)} Q 0 0 ${at(turnOf(id), inner)}`;
    return svg("path", { d, class: "mark", opacity: 0.45, "stroke-width": id === traced.owner.id ? 3 : 1.2 });
  });
  const replicas = traced.replicas.map((peer) => dot(peer.id, inner, "mark", describePeer(peer)));
  return [...chords, ...replicas, ...pin(traced.key_id, "mark", "key", RADIUS + 22)];
}

/** @param {Scene} scene */
export function drawRing(scene) {
  const { status, peers, hosts, findings } = scene;
  const crowded = peers.length > ARCS_MAX;
  const held = status.ranges.map(({ start, end, phase }) => {
    const style = { class: PHASES[phase].tone, "stroke-width": 7 };
    return arc(turnOf(start), shareOf(start, end), RADIUS - 22, style, `Held here: ${PHASES[phase].words}`);
  });
  const faults = findings.map(({ end, nodes, detail }) => dot(end ?? nodes[0].id, RADIUS, "bad", detail));
  show(
    "ring",
    ...(crowded ? densityBars(peers) : ownerArcs(peers)),
    ...held,
    ...faults,
    ...traceMarks(scene),
    ...(status.process.gateway ? [] : pin(status.id, "", "here", RADIUS + 22)),
    svg("text", { y: -12, class: "headline" }, count(peers.length)),
    svg(
      "text",
      { y: 22, class: "faint" },
      `known node${peers.length === 1 ? "" : "s"} on ${counted(hosts, "host")}`,
    ),
  );
  const outer = crowded ? "the nodes in each sector" : "each node's range, coloured by host";
  show("ring-note", `Outside: ${outer}, as far as this node knows. Inside: the ranges held here.`);
  drawCloseUp(scene);
}

/** @param {Scene} scene */
const focusedIndex = ({ peers, focus }) =>
  Math.max(
    peers.findIndex((peer) => peer.id >= focus),
    0,
  );

/** @type {(scene: Scene, step: number) => string} */
export const idBeside = (scene, step) =>
  scene.peers.at((focusedIndex(scene) + step) % scene.peers.length)?.id ?? scene.focus;

/** @param {Scene} scene */
function drawCloseUp(scene) {
  const { status, peers, traced } = scene;
  const owner = focusedIndex(scene);
  const cards = Array.from({ length: Math.min(CLOSE_UP_NODES, peers.length) }, (_, step) => {
    const index = (owner + peers.length - 1 + step) % peers.length;
    const peer = peers[index];
    const share = (100 * shareOf(rangeStart(peers, index), peer.id)).toPrecision(2);
    const card = html(
      "li",
      "",
      hostChip(peer),
      html("code", "", shortId(peer.id)),
      html("span", "note", `${Number(share)}% of IDs`),
    );
    if (peer.id === status.id) card.append(html("span", "good", "this node"));
    if (traced?.replicas.some(({ id }) => id === peer.id)) card.append(html("span", "mark", "a replica"));
    return tinted(card, peer);
  });
  show("close-up", ...cards);
}
