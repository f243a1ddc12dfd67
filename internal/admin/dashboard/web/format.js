// Numbers for people.

const digits = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });

export const count = (n) => (n < 100_000 ? digits(n) : `${digits(n / 1000)}k`);
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const millis = (ms) => (!ms ? "–" : ms < 1000 ? `${digits(ms)} ms` : `${digits(ms / 1000)} s`);
export const rate = (traffic) => traffic.reads.per_s + traffic.writes.per_s;

export function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), units.length - 1);
  return `${digits(n / 1024 ** power)} ${units[power]}`;
}

export function clock(time) {
  const date = new Date(time);
  const today = date.toDateString() === new Date().toDateString();
  return date.toLocaleString("en", { ...(!today && { month: "short", day: "numeric" }), hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" });
}
