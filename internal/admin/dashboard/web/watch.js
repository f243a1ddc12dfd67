// What the page has learnt about one selection since it began to look.

import { Day } from "./day.js";
import { rate } from "./format.js";

const historyMillis = 180_000;
// A handover is over between two refreshes, so it stays on the map for a while.
const moveMillis = 10_000;

export class Watch {
  overview = null;
  status = null;
  events = [];
  day = new Day();
  // trouble is why the overview is out of date, and statusTrouble why there is no status.
  trouble = "";
  statusTrouble = "";
  // traffic and replication hold samples, oldest first.
  traffic = [];
  replication = [];
  moves = [];
  #primaries = new Map();
  #statusAt = 0;

  constructor({ service, search }) {
    this.service = service;
    this.search = search;
  }

  takeOverview(overview) {
    this.overview = overview;
    this.trouble = "";
    this.traffic = record(this.traffic, { ...overview.traffic, rate: rate(overview.traffic) }, historyMillis);
    if (!this.service) this.#notePrimaries(overview.services);
  }

  takeStatus(status) {
    const [before, seconds] = [this.status, (Date.now() - this.#statusAt) / 1000];
    // The counts of bytes begin again with each primary.
    const comparable = before?.primary.node === status.primary.node && status.bytes_written >= before.bytes_written;
    const perSecond = (field) => (comparable ? (status[field] - before[field]) / seconds : null);
    // Until a new primary has heard from a member, it takes that member to lack the whole log.
    const lag = before && !comparable ? null : Math.max(0, ...status.members.filter((m) => m.role !== "copying").map((m) => m.lag));
    this.replication = record(this.replication, { lag, written: perSecond("bytes_written"), shipped: perSecond("bytes_shipped") }, historyMillis);
    [this.status, this.statusTrouble, this.#statusAt] = [status, "", Date.now()];
    if (status.primary.site) this.#notePrimaries([status]);
  }

  loseStatus(why) {
    [this.status, this.statusTrouble] = [null, why];
  }

  #notePrimaries(services) {
    this.moves = this.moves.filter((move) => Date.now() - move.at < moveMillis);
    for (const { name, primary } of services) {
      const from = this.#primaries.get(name);
      if (from && from !== primary.site) this.moves = record(this.moves, { from, to: primary.site }, moveMillis);
    }
    this.#primaries = new Map(services.map(({ name, primary }) => [name, primary.site]));
  }
}

function record(samples, sample, keepMillis) {
  const at = Date.now();
  return [...samples.filter((old) => at - old.at < keepMillis), { ...sample, at }];
}
