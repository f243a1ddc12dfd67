// The row of headline figures, each above a chart of its recent past.

import { byID, html, render, svg } from "./dom.js";
import { bytes, count, millis } from "./format.js";

// A chart fills its width after this long, and then squeezes in more.
const leastSpanMillis = 20_000;

export function drawTiles(seen) {
  const { traffic, sites } = seen.overview;
  const waits = (title, kind) =>
    tile(title, millis(traffic[kind].p50_ms), `median · p99 ${millis(traffic[kind].p99_ms)}`,
      chart(seen.traffic, { faint: (s) => s[kind].p99_ms || null, wait: (s) => s[kind].p50_ms || null }));
  const failed = traffic.failed_per_s > 0 && html("b", { class: "bad" }, ` · ${count(traffic.failed_per_s)} fail`);
  render(byID("tiles"),
    tile("Requests", `${count(seen.traffic.at(-1).rate)}/s`, [`${count(traffic.writes.per_s)} are writes`, failed],
      chart(seen.traffic, { demand: (s) => s.rate, failed: (s) => s.failed_per_s || null })),
    waits(`A read waits${nearShare(traffic)}`, "reads"),
    waits("A write waits", "writes"),
    seen.service ? replicationTiles(seen) : fleetTiles(seen.overview, sites));
}

// A read is near if it waited for no far site, whoever answered it.
function nearShare({ near_reads_per_s: near, far_reads_per_s: far }) {
  return near + far > 0 ? ` · ${Math.floor((100 * near) / (near + far))}% near` : "";
}

function replicationTiles({ status, replication }) {
  const last = (status && replication.at(-1)) ?? {};
  const saving = last.shipped > 0 && last.written > 2 * last.shipped ? ` · 1/${Math.round(last.written / last.shipped)}` : "";
  return [
    tile("To each backup", last.shipped == null ? "–" : `${bytes(last.shipped)}/s`, last.written != null && `of ${bytes(last.written)}/s${saving}`,
      chart(replication, { copy: (s) => s.shipped })),
    tile("Greatest lag", last.lag == null ? "–" : count(last.lag), "log entries", chart(replication, { copy: (s) => s.lag })),
  ];
}

function fleetTiles({ selected, troubled, copies }, sites) {
  const total = (field) => sites.reduce((sum, site) => sum + site[field], 0);
  const alarm = (n, text) => html("p", { class: n > 0 ? "bad" : "" }, `${n > 0 ? count(n) : "None"} ${text}`);
  return [
    tile("Services", count(selected), `${count(copies.length)} copying`, alarm(troubled, "with a member down")),
    tile("Nodes", count(total("nodes")), `at ${count(sites.length)} sites`, alarm(total("nodes_down"), "down")),
  ];
}

const tile = (title, figure, detail, below) =>
  html("article", { class: "card" }, html("h2", {}, title), html("div", {}, html("strong", {}, figure), html("span", {}, detail)), below);

// chart draws each series, named by its class, on one scale from zero. Null leaves a gap.
function chart(samples, series) {
  const top = Math.max(...Object.values(series).flatMap((value) => samples.map(value)), 1e-9);
  const span = Math.max(samples.at(-1)?.at - samples[0]?.at, leastSpanMillis);
  const x = (sample) => (100 - (100 * (samples.at(-1).at - sample.at)) / span).toFixed(1);
  const paths = Object.entries(series).map(([name, value]) => {
    const runs = [[]];
    for (const sample of samples) {
      if (value(sample) == null) runs.push([]);
      else runs.at(-1).push([x(sample), (100 - (92 * value(sample)) / top).toFixed(1)]);
    }
    const trace = (shape) => runs.filter((run) => run.length > 0).map(shape).join("");
    return svg("g", { class: name },
      svg("path", { class: "area", d: trace((run) => `M${run[0][0]},100L${run.join(" ")}V100z`) }),
      svg("path", { class: "line", d: trace((run) => `M${run[0]}L${run.join(" ")}`) }));
  });
  return svg("svg", { class: "chart", viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true }, paths);
}
