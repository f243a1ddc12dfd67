// A service's last day: its waits and errors, what happened to it, and its latest slow or failed requests.

import { byID, html, render, svg } from "./dom.js";
import { clock, count, millis, plural } from "./format.js";
import { muted, pill, table } from "./panels.js";

const periodMillis = 300_000, hourMillis = 3_600_000, dayMillis = 24 * hourMillis;
const shownRequests = 20;
// Waits are drawn by their logarithm, from 1 ms up to the longest.
const width = 1000, marksHeight = 16, waitsHeight = 110, failuresHeight = 22;

// Day is asked for whole once, and after that only for what may have changed.
export class Day {
  periods = [];
  marks = [];
  requests = [];
  missing = [];
  #askedAt = 0;

  get since() {
    const from = Math.max(Date.now() - dayMillis, this.#askedAt - periodMillis);
    return new Date(from - (from % periodMillis));
  }

  take({ periods, marks, requests, missing }, since) {
    const stays = (time) => Date.now() - dayMillis <= new Date(time) && new Date(time) < since;
    this.periods = [...this.periods.filter((p) => stays(p.start)), ...periods];
    this.marks = [...this.marks.filter((m) => stays(m.time)), ...marks];
    const distinct = new Map([...this.requests, ...requests].map((r) => [r.node + r.time, r]));
    this.requests = [...distinct.values()].sort((a, b) => new Date(b.time) - new Date(a.time)).slice(0, shownRequests);
    this.missing = missing ?? [];
    this.#askedAt = Date.now();
  }
}

export function drawDay({ service, day }) {
  byID("day").hidden = !service;
  if (!service) return;
  const total = (field) => day.periods.reduce((sum, p) => sum + p[field], 0);
  const longest = Math.max(0, ...day.periods.map((p) => p.longest_ms));
  render(byID("day"),
    html("h2", {}, "The last day", muted(` · ${plural(total("requests"), "request")} · ${count(total("slow"))} slow`),
      total("failed") > 0 && html("b", { class: "bad" }, ` · ${count(total("failed"))} failed`),
      longest > 0 && muted(` · the longest took ${millis(longest)}`),
      day.missing.length > 0 && muted(` · without ${day.missing.join(", ")}`)),
    timeline(day, longest),
    day.requests.length > 0 && table(["Slow or failed", "Site", "Route", "Status", "#Wait", "Longest stage", "Served at", "Last failed attempt"], day.requests.map(row)));
}

function timeline({ periods, marks }, longest) {
  const end = Math.ceil(Date.now() / periodMillis) * periodMillis;
  const start = Math.min(end - hourMillis, ...periods.map((p) => new Date(p.start)), ...marks.map((m) => new Date(m.time)));
  const x = (time) => (width * (new Date(time) - start)) / (end - start);
  const topMillis = Math.max(longest, 10);
  const y = (ms) => waitsHeight * (1 - (0.95 * Math.log(1 + ms)) / Math.log(1 + topMillis));
  const bar = (p, name, top, bottom) => svg("rect", { class: name, x: x(p.start), y: top, width: x(start + periodMillis) * 0.9, height: bottom - top });
  const bars = periods.map((p) => svg("g", {},
    svg("title", {}, `${clock(p.start)}: ${plural(p.requests, "request")}, ${count(p.slow)} slow, ${count(p.failed)} failed. Median ${millis(p.p50_ms)}, p99 ${millis(p.p99_ms)}, longest ${millis(p.longest_ms)}.`),
    bar(p, "longest", y(p.longest_ms), waitsHeight), bar(p, "p99", y(p.p99_ms), waitsHeight), bar(p, "p50", y(p.p50_ms), waitsHeight),
    p.failed > 0 && bar(p, "failures", waitsHeight + 2, waitsHeight + 5 + ((failuresHeight - 5) * p.failed) / p.requests)));
  const lines = marks.map((m) => svg("path", { class: m.kind, d: `M${x(m.time)},${-marksHeight}V-3` }, svg("title", {}, `${clock(m.time)}, ${m.kind}: ${m.message}`)));
  const key = (name, text) => html("span", {}, html("i", { class: name }), text);
  const kinds = [...new Set(marks.map((m) => m.kind))];
  return html("figure", {},
    svg("svg", { viewBox: `0 ${-marksHeight} ${width} ${marksHeight + waitsHeight + failuresHeight}`, preserveAspectRatio: "none", role: "img", "aria-label": "Waits and failures, for each five minutes" }, bars, lines),
    html("figcaption", {}, clock(start),
      html("div", {}, key("p50", "median"), key("p99", "p99"), key("longest", `longest, up to ${millis(topMillis)} on a log scale`), key("failures", "share that failed"), kinds.map((kind) => key(kind, kind))),
      clock(end)));
}

function row(r) {
  const [stage, took] = Object.entries(r.stages_ms ?? {}).sort((a, b) => b[1] - a[1])[0] ?? [];
  return [clock(r.time), r.site, [r.service.split("/")[1], " ", r.route], r.kind === "failed" ? pill("bad", `${r.status} ${r.error ?? ""}`) : String(r.status),
    millis(r.wait_ms), stage && [stage, muted(` ${millis(took)}`)], [r.served_by, r.why_far && muted(` ${r.why_far}`)], r.obstacle];
}
