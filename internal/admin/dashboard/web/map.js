// The world map: demand as light, members as marks, and the log, copies and moves as arcs.

import { Camera } from "./camera.js";
import { byID, html, render, svg } from "./dom.js";
import { count, millis, plural, rate } from "./format.js";

// Sites without a location stand on a shelf along the bottom.
const shelfPixels = 64;

const map = byID("map");
let shown = null;
const redraw = () => shown && drawMap(shown);
const camera = new Camera(map, redraw);
byID("zoom").addEventListener("click", ({ target }) => {
  if (target.value) camera.zoom(Number(target.value));
  redraw();
});

export function drawMap(seen) {
  shown = seen;
  if (map.clientWidth === 0) return;
  const sites = placeSites(seen);
  const between = new Map(sites.map((site) => [site.name, site]));
  // The glow's area is in proportion to demand, and a trickle stays small even if it is all there is.
  const busiest = Math.max(...sites.map((site) => site.rate), 20);
  const widest = Math.min(map.clientWidth / 11, 330 / Math.sqrt(sites.length + 8));
  render(map,
    svg("defs", {},
      svg("radialGradient", { id: "glow" }, [[0, 0.75], [0.45, 0.3], [1, 0.03]].map(([offset, opacity]) => svg("stop", { offset, "stop-opacity": opacity }))),
      svg("marker", { id: "arrow", viewBox: "0 0 10 10", refX: 19, refY: 5, markerWidth: 5, markerHeight: 5, orient: "auto" }, svg("path", { d: "M0 0l10 5-10 5z" }))),
    svg("use", { class: "land", href: "land.svg#land", transform: camera.transform }),
    svg("g", {}, sites.some((site) => !site.location) && shelf()),
    svg("g", {}, sites.map(({ x, y, rate }) => svg("circle", { class: "glow", cx: x, cy: y, r: widest * Math.sqrt(rate / busiest) }))),
    svg("g", {}, links(seen).map(({ kind, from, to }) => from !== to && between.has(from) && between.has(to) && arc(kind, between.get(from), between.get(to)))),
    svg("g", {}, sites.map((site) => svg("g", { class: "site", "data-site": site.name, transform: `translate(${site.x} ${site.y})` }, mark(site.role), svg("title", {}, describe(site))))),
    svg("g", {}, labels(sites)));
  drawLegend(seen.service);
}

const shelf = () => [
  svg("rect", { class: "shelf", y: map.clientHeight - shelfPixels, width: "100%", height: shelfPixels }),
  svg("text", { class: "note", x: 14, y: map.clientHeight - 8 }, "To put these sites on the map, start their nodes with --location LAT,LON."),
];

// placeSites gives each site its point, and the role that is drawn there.
function placeSites({ overview, status, service }) {
  const unplaced = overview.sites.filter((site) => !site.location);
  camera.fit(overview.sites.flatMap((site) => site.location ?? []), unplaced.length > 0 ? shelfPixels : 0);
  return overview.sites.map((site) => {
    const members = status?.members.filter((m) => m.site === site.name) ?? [];
    const role = service
      ? ["primary", "backup", "copying", "witness"].find((role) => members.some((m) => m.up && m.role === role))
      : site.members > 0 ? "host" : null;
    const down = site.nodes_down === site.nodes || (members.length > 0 && !role);
    const inRow = { x: (map.clientWidth * (unplaced.indexOf(site) + 0.5)) / unplaced.length, y: map.clientHeight - shelfPixels + 20 };
    return {
      ...site, ...(site.location ? camera.project(site.location) : inRow),
      rate: rate(site.traffic), role: down ? "down" : role ?? "gateway", caption: down ? "down" : service && role,
    };
  });
}

function links({ overview, status, moves }) {
  const from = status?.primary.site;
  const copies = overview.copies.map(({ from, to }) => ({ kind: "copying", from, to }));
  const members = (status?.members ?? []).filter((m) => m.up && !(m.role === "copying" && copies.some((copy) => copy.to === m.site)));
  const transferee = status?.members.find((m) => m.node === status.plan?.primary);
  return [
    ...members.map((m) => ({ kind: m.role === "copying" ? "copying" : "log", from, to: m.site })),
    ...copies,
    ...[...moves, ...(transferee ? [{ from, to: transferee.site }] : [])].map((move) => ({ ...move, kind: "move" })),
  ];
}

// Moves bend south and all else north, so that the two do not cover each other.
function arc(kind, a, b) {
  const bend = (kind === "move" ? -0.16 : 0.2) * Math.sign(b.x - a.x || 1);
  const control = { x: (a.x + b.x) / 2 + (b.y - a.y) * bend, y: (a.y + b.y) / 2 - (b.x - a.x) * bend };
  return line(kind, `M${a.x} ${a.y}Q${control.x} ${control.y} ${b.x} ${b.y}`);
}

const line = (kind, d) => svg("g", { class: `link ${kind}` }, svg("path", { d }), svg("path", { class: "flow", d }));

function mark(role) {
  const radius = { primary: 6, host: 3.5, gateway: 2.5 }[role] ?? 4.5;
  return svg("g", { class: `mark ${role}` },
    svg("circle", { class: "halo", r: 10.5 }),
    role === "down" ? svg("path", { d: "M-4-4l8 8m0-8l-8 8" }) : svg("circle", { class: "core", r: radius }));
}

function describe({ name, traffic, rate, nodes, nodes_down, members, primaries }) {
  return `${name}: ${nodes - nodes_down} of ${plural(nodes, "node")} up\n${plural(members, "member")}, ${count(primaries)} of them primary\n${count(rate)} requests/s\n` +
    `A read waits ${millis(traffic.reads.p50_ms)}, and a write ${millis(traffic.writes.p50_ms)}.`;
}

// labels names the sites that matter most first, each in the first free spot beside it. A
// site that finds none goes without until the viewer zooms in.
function labels(sites) {
  const gap = 14;
  const rank = (site) => ["down", "primary", "copying", "backup", "witness", "host", "gateway"].indexOf(site.role);
  const taken = sites.map(({ x, y }) => ({ x: x - 7, y: y - 7, width: 14, height: 14 }));
  const overlap = (a, b) => a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height;
  const free = (box) => box.x >= 0 && box.x + box.width <= map.clientWidth && !taken.some((other) => overlap(box, other));
  return sites.toSorted((a, b) => rank(a) - rank(b) || b.rate - a.rate).map((site) => {
    const detail = [site.caption, site.rate > 0 && `${count(site.rate)}/s`].filter(Boolean).join(" · ");
    for (const second of [detail, ""]) {
      const [width, height] = [Math.max(site.name.length * 7.5, second.length * 6), second ? 28 : 15];
      const spots = [["start", gap, -8], ["end", -gap - width, -8], ["middle", -width / 2, gap], ["middle", -width / 2, -gap - height]];
      const box = spots.map(([anchor, dx, dy]) => ({ anchor, x: site.x + dx, y: site.y + dy, width, height })).find(free);
      if (!box) continue;
      taken.push(box);
      const x = box.x + { start: 0, middle: width / 2, end: width }[box.anchor];
      return svg("text", { class: `label ${site.role}`, "text-anchor": box.anchor, x, y: box.y + 12 }, site.name, svg("tspan", { x, dy: 14 }, second));
    }
    return false;
  });
}

function drawLegend(service) {
  const stroke = (kind) => line(kind, "M-12 0H12");
  const members = service
    ? [[mark("primary"), "primary"], [mark("backup"), "backup"], [mark("witness"), "witness"], [stroke("log"), "log"]]
    : [[mark("host"), "has members"]];
  const keys = [[svg("circle", { class: "glow", r: 10 }), "demand"], ...members, [stroke("copying"), "copy"], [stroke("move"), "move"]];
  render(byID("legend"), keys.map(([symbol, name]) => html("span", {}, svg("svg", { viewBox: "-14 -12 28 24", width: 28, height: 24 }, symbol), name)));
}
