// The heading, the events and the tables.

import { byID, html, render } from "./dom.js";
import { bytes, clock, count, millis, plural, rate } from "./format.js";

const link = (name) => html("a", { href: `#/${name}` }, name);
export const pill = (tone, text) => html("span", { class: `pill ${tone}` }, text);
export const muted = (text) => html("span", { class: "muted" }, text);

export function drawHeading({ service, overview, status, statusTrouble, trouble }) {
  if (!service) return render(byID("heading"), html("h1", {}, "All services"));
  const problem = statusTrouble || status?.problem;
  const facts = overview && [overview.services[0].consistency, status && bytes(status.state_bytes), status && `release ${status.release}`, status && `version ${status.version}`];
  render(byID("heading"),
    html("a", { href: "#/" }, "All services"), muted("/"), html("h1", {}, service),
    !trouble && (problem ? pill(status?.primary.node ? "warn" : "bad", problem) : status && pill("good", `${status.stopped ? "Stopped" : status.asleep ? "Asleep" : "Serving"}, fully redundant`)),
    facts && muted(facts.filter(Boolean).join(" · ")),
    (status?.warnings ?? []).map((text) => html("p", { class: "warning", role: "alert" }, text)));
}

// An unknown kind of event is drawn plainly, so this need not list them all.
const routine = /^(reader-.*|promoted|demoted|joined|fetching|elected|handover|handover-started|witness-added|removed)$/;
const tones = [
  [/damaged|failed|abandoned|stuck|lost|primary-restarted|recovered|withdrawn/, "bad"],
  [/^planned|^placement/, "demand"],
  [/^primary|^handover|^copied|^deployed|^released/, "good"],
];

export function drawEvents({ events, service, search }) {
  const wanted = (e) => (e.service ?? "").includes(search) && (byID("routine").checked || !routine.test(e.kind));
  const items = events.filter(wanted).reverse().map((e) =>
    html("li", { class: tones.find(([kinds]) => kinds.test(e.kind))?.[1] ?? "" },
      html("div", {}, html("b", {}, e.kind), !service && e.service && link(e.service), muted(e.node), html("time", { datetime: e.time }, clock(e.time))),
      html("p", {}, e.message)));
  render(byID("events"), items.length > 0 ? items : html("p", { class: "muted" }, "Nothing of note lately."));
}

// A title that begins with # heads a column of numbers.
export function table(titles, rows) {
  const align = (i) => ({ class: titles[i].startsWith("#") ? "number" : "" });
  return html("div", { class: "scroll" }, html("table", {},
    html("thead", {}, html("tr", {}, titles.map((title, i) => html("th", align(i), title.replace("#", ""))))),
    html("tbody", {}, rows.map((row) => html("tr", {}, row.map((cell, i) => html("td", align(i), cell)))))));
}

const trafficTitles = ["#Requests/s", "#Read, p50 / p99", "#Write, p50 / p99"];

function trafficCells(traffic) {
  const waits = (flow) => (flow.per_s > 0 ? [millis(flow.p50_ms), muted(` / ${millis(flow.p99_ms)}`)] : muted("–"));
  return [rate(traffic) > 0 ? count(rate(traffic)) : muted("0"), waits(traffic.reads), waits(traffic.writes)];
}

// A queued write that has waited for this long is worth a warning.
const lateSeconds = 10;

export function drawListing(seen) {
  render(byID("listing"), seen.service ? [members(seen.status?.members ?? []), queued(seen.overview.services[0]?.queue ?? [])] : services(seen));
}

function services({ overview: { services, selected }, search }) {
  const heading = html("h2", {}, "Services", selected > services.length && muted(` · ${services.length} of ${count(selected)}: the troubled, then the busiest`));
  if (selected === 0) return [heading, html("p", { class: "muted" }, search ? `No name contains “${search}”.` : "None yet. `driftwell deploy` adds one.")];
  const state = (s) =>
    s.state !== "ready" ? pill("warn", s.state)
    : s.members_down > 0 ? pill("bad", `${s.members_down} of ${s.members} down`)
    : s.traffic.failed_per_s > 0 ? pill("warn", `${count(s.traffic.failed_per_s)}/s fail`)
    : s.queue?.some((d) => d.ended > 0) ? pill("warn", "queued writes ended")
    : s.queue?.some((d) => d.oldest_seconds > lateSeconds) ? pill("warn", "queued writes wait")
    : muted(plural(s.members, "member"));
  return [heading, table(["Name", "Primary", "State", ...trafficTitles], services.map((s) => [link(s.name), s.primary.site, state(s), ...trafficCells(s.traffic)]))];
}

function queued(holders) {
  if (holders.length === 0) return [];
  const oldest = (d) => d.oldest_seconds > lateSeconds ? pill("warn", `${count(d.oldest_seconds)} s`) : `${count(d.oldest_seconds)} s`;
  const rows = holders.toSorted((a, b) => a.node.localeCompare(b.node)).map((d) =>
    [d.node, count(d.waiting), oldest(d), d.ended > 0 ? pill("warn", count(d.ended)) : muted("0"), bytes(d.bytes)]);
  return [html("h2", {}, "Queued writes"), table(["Holder", "#Waiting", "#Oldest", "#Ended", "#Size"], rows)];
}

function members(list) {
  const order = ["primary", "backup", "copying", "witness"];
  const state = (m) =>
    !m.up ? pill("bad", "down")
    : m.total_bytes > 0 && m.role === "copying" ? [html("progress", { max: m.total_bytes, value: m.copied_bytes ?? 0 }), ` ${bytes(m.copied_bytes ?? 0)} of ${bytes(m.total_bytes)}`]
    : m.problem ? pill("warn", m.problem)
    : muted("up");
  const rows = list.toSorted((a, b) => order.indexOf(a.role) - order.indexOf(b.role)).map((m) =>
    [m.node, html("span", { class: `role ${m.role}` }, m.role), m.voter ? "yes" : muted("no"), state(m), m.up ? String(m.version) : muted("–"), count(m.lag)]);
  return [html("h2", {}, "Members"), table(["Node", "Role", "Votes", "State", "#Version", "#Lag"], rows)];
}

export function drawSites({ overview }) {
  const rows = overview.sites.toSorted((a, b) => b.nodes_down - a.nodes_down || rate(b.traffic) - rate(a.traffic)).map((site) =>
    [[site.name, site.nodes_down > 0 && [" ", pill("bad", `${site.nodes_down} of ${site.nodes} down`)]], ...trafficCells(site.traffic)]);
  render(byID("sites"), html("h2", {}, "Where clients are"), table(["Site", ...trafficTitles], rows));
}
