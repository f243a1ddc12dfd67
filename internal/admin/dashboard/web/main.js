// The page's one loop: ask the cluster about what the address selects, and draw the answer.

import { drawDay } from "./day.js";
import { byID } from "./dom.js";
import { drawMap } from "./map.js";
import { drawEvents, drawHeading, drawListing, drawSites } from "./panels.js";
import { drawTiles } from "./tiles.js";
import { Watch } from "./watch.js";

// A gateway's figures change no more often than this.
const refreshMillis = 2000;
// Every node has events about some service, so those of all are asked for less often.
const allEventsMillis = 10_000;
const dayRefreshMillis = 5000;
const typingMillis = 200;

let stopWatching = new AbortController();

// The key leaves the address at once, so that it is not bookmarked, shown or shared with it.
function takeAddress() {
  const [path, query] = location.hash.split("?");
  const key = new URLSearchParams(query).get("key");
  if (key) {
    sessionStorage.setItem("key", key);
    history.replaceState(null, "", path);
  }
  return path.slice("#/".length);
}

async function ask(what, selection, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("key")}` };
  const response = await fetch(`api/${what}?${new URLSearchParams(selection)}`, { headers, signal }).catch(() => {
    throw new Error("`driftwell dashboard` has ended. Run it again, and open its new link");
  });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.message);
  return answer;
}

// poll skips its turns while the tab is hidden, so a forgotten one costs the cluster nothing.
async function poll(signal, delayMillis, everyMillis, step) {
  for (let wait = delayMillis; ; ) {
    await new Promise((resolve) => setTimeout(resolve, wait));
    if (signal.aborted) return;
    const began = performance.now();
    if (!document.hidden) await step();
    wait = (document.hidden ? refreshMillis : everyMillis) - (performance.now() - began);
  }
}

// The questions are asked apart, since a sick service is slow to describe itself.
function watch(delayMillis) {
  stopWatching.abort();
  const { signal } = (stopWatching = new AbortController());
  const service = takeAddress();
  const selection = { service, search: service ? "" : byID("search").value.trim().toLowerCase() };
  const seen = new Watch(selection);
  byID("routine").addEventListener("change", () => draw(seen), { signal });
  const follow = (what, take, fail) =>
    poll(signal, delayMillis, what === "events" && !service ? allEventsMillis : refreshMillis, async () => {
      await ask(what, selection, signal).then(take, fail);
      if (!signal.aborted) draw(seen);
    });
  follow("overview", (overview) => seen.takeOverview(overview), (error) => (seen.trouble = error.message));
  follow("events", (events) => (seen.events = events), () => {});
  if (service) follow("status", (status) => seen.takeStatus(status), (error) => seen.loseStatus(error.message));
  if (!service) return;
  poll(signal, delayMillis, dayRefreshMillis, async () => {
    const { since } = seen.day;
    await ask("day", { service, since: since.toISOString() }, signal).then((day) => seen.day.take(day, since), () => {});
    if (!signal.aborted) draw(seen);
  });
}

function draw(seen) {
  const main = document.querySelector("main");
  if (!seen.overview && !seen.trouble) return;
  document.title = seen.service ? `${seen.service} · Driftwell` : "Driftwell";
  byID("trouble").hidden = !seen.trouble;
  byID("trouble").textContent = `${seen.overview ? "These figures are out of date" : "Nothing can be shown"}: ${seen.trouble}.`;
  main.hidden = !seen.overview;
  main.classList.toggle("stale", Boolean(seen.trouble));
  drawHeading(seen);
  if (seen.overview) for (const part of [drawTiles, drawMap, drawEvents, drawDay, drawListing, drawSites]) part(seen);
}

byID("search").addEventListener("input", () => {
  if (takeAddress()) history.pushState(null, "", "#/");
  watch(typingMillis);
});
addEventListener("hashchange", () => {
  byID("search").value = "";
  scrollTo(0, 0);
  watch(0);
});
watch(0);
