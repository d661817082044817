// What one tenant has used, by the hour.

import { call } from "./api.js";
import { bytes, duration, html, row, table } from "./dom.js";

const DAY = 86_400_000;
const PERIODS = [[1, "Last day"], [7, "Last week"], [31, "Last 31 days"]];

const amounts = (hours) => {
  const sum = (field) => hours.reduce((total, hour) => total + hour[field], 0);
  return [duration(sum("compute_micros") / 1e6), bytes(sum("wal_bytes")), sum("forks")];
};

const hourRow = (hour) =>
  row([
    new Date(hour.start).toLocaleString([], { dateStyle: "medium", timeStyle: "short" }),
    ...amounts([hour]),
    hour.stored_bytes == null ? "" : bytes(hour.stored_bytes),
  ]);

export async function usageView(tenant, days) {
  const from = new Date(Date.now() - days * DAY).toISOString();
  const { hours } = await call("GET", ["tenants", tenant, "usage"], { query: { from } });
  const period = ([length, label]) =>
    length === days ? html("b", {}, label) : html("a", { href: `#/usage/${tenant}/${length}` }, label);
  const body = html("tbody", {}, row(["Total", ...amounts(hours), ""]), hours.toReversed().map(hourRow));
  return html(
    "section",
    {},
    html("h1", {}, "Usage of ", html("a", { href: `#/tenants/${tenant}` }, tenant)),
    html("div", { class: "bar" }, PERIODS.map(period)),
    hours.length > 0 ? table(["Hour", "Compute time", "WAL", "Forks", "Stored"], body) : html("p", {}, "Nothing is recorded yet."),
    html("p", { class: "faint" }, "The figures are up to 20 minutes behind."),
  );
}
