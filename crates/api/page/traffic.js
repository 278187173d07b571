// Request rates and waits, from the differences between readings of /metrics.

import { cell, count, duration, html, numberCell, show, svg } from "./dom.js";

const HISTORY_SECONDS = 60;
const RECENT_SECONDS = 10;
const CHART = { width: 600, top: 18, bottom: 106 };
const OPERATIONS = [
  { op: "get", label: "Gets", tone: "good" },
  { op: "put", label: "Puts", tone: "mark" },
  { op: "delete", label: "Deletes", tone: "busy" },
];

/** @typedef {Map<string, number>} Reading */
/** @type {Reading[]} */
let readings = [];

/** @param {Reading} reading */
const timeOf = (reading) => reading.get("ringkeep_uptime_seconds") ?? 0;

/** @type {(series: string, from: Reading, to: Reading) => number} */
const growth = (series, from, to) => (to.get(series) ?? 0) - (from.get(series) ?? 0);

/** @type {(series: string, from: Reading, to: Reading) => number} */
const rate = (series, from, to) => growth(series, from, to) / (timeOf(to) - timeOf(from) || 1);

/** @param {string} op */
const total = (op) => `ringkeep_request_seconds_count{op="${op}"}`;

/** @param {string} text */
export function addReading(text) {
  const samples = [...text.matchAll(/^(ringkeep_\S+) (\S+)$/gm)];
  const reading = new Map(samples.map(([, series, value]) => [series, Number(value)]));
  const now = timeOf(reading);
  // A restart takes the clock and the counters back to zero.
  if (readings.some((old) => timeOf(old) > now)) readings = [];
  readings = [...readings.filter((old) => timeOf(old) >= now - HISTORY_SECONDS), reading];
}

/** @param {string} series */
export const currentRate = (series) =>
  rate(series, readings[Math.max(readings.length - 2, 0)], readings[readings.length - 1]);

/**
 * For what comes in lumps, such as the chunks of a copy.
 * @param {string} series
 */
export function recentRate(series) {
  const latest = readings[readings.length - 1];
  const first = readings.find((reading) => timeOf(reading) >= timeOf(latest) - RECENT_SECONDS);
  return rate(series, first ?? latest, latest);
}

export const requestRate = () => OPERATIONS.reduce((sum, { op }) => sum + currentRate(total(op)), 0);

/**
 * The histogram knows only which bucket a wait fell in, so this gives that bucket's bound.
 * @type {(op: string, share: number, from: Reading, to: Reading) => string}
 */
function quantile(op, share, from, to) {
  const rank = share * growth(total(op), from, to);
  if (rank === 0) return "–";
  const prefix = `ringkeep_request_seconds_bucket{op="${op}",le="`;
  const bucket = [...to.keys()].find(
    (series) => series.startsWith(prefix) && growth(series, from, to) >= rank,
  );
  const bound = Number.parseFloat(bucket?.slice(prefix.length) ?? "");
  return Number.isNaN(bound) ? "over 10 s" : `≤ ${duration(bound)}`;
}

export function drawTraffic() {
  const [first, last] = [readings[0], readings[readings.length - 1]];
  const rows = OPERATIONS.map(({ op, label, tone }) => {
    /** @param {string} outcome */
    const ended = (outcome) =>
      count(growth(`ringkeep_requests_total{op="${op}",outcome="${outcome}"}`, first, last));
    const waits = [0.5, 0.99].map((share) => quantile(op, share, first, last));
    const figures = [count(rate(total(op), first, last)), ...waits, ended("refused"), ended("unknown")];
    return html("tr", "", cell(html("span", tone, "● "), label), ...figures.map(numberCell));
  });
  show("waits", ...rows);

  const later = readings.slice(1);
  const rates = OPERATIONS.map(({ op }) =>
    later.map((reading, index) => rate(total(op), readings[index], reading)),
  );
  const peak = Math.max(1, ...rates.flat());
  const { width, top, bottom } = CHART;
  const lines = OPERATIONS.map(({ tone }, line) => {
    const points = later.map((reading, index) => {
      const x = width * (1 - (timeOf(last) - timeOf(reading)) / HISTORY_SECONDS);
      return `${index ? "L" : "M"} ${x} ${bottom - ((bottom - top) * rates[line][index]) / peak}`;
    });
    return svg("path", { d: points.join(" "), class: tone, "stroke-width": 2 });
  });
  const rules = [top, (top + bottom) / 2, bottom].map((y) =>
    svg("path", { d: `M 0 ${y} H ${width}`, class: "rule" }),
  );
  show(
    "rates",
    ...rules,
    svg("text", { y: 16, class: "faint" }, `${count(peak)} a second`),
    ...lines.reverse(),
  );
}
