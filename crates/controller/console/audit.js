// Who changed what, oldest first.

import { call } from "./api.js";
import { bar, button, date, html, row, select, table } from "./dom.js";

const PERIODS = { "Last hour": 3600, "Last day": 86400, "Last 30 days": 30 * 86400, "All time": 0 };

const eventRow = ({ time, action, target, detail, actor, token, address }) =>
  row([date(time), action, target, html("span", { title: token ? `Token ${token}` : "" }, actor), address, detail]);

export async function auditView(path) {
  const body = html("tbody");
  const period = select("period", "Period", PERIODS, { onchange: () => load() });
  let next;
  const more = button("Later events", () => load(next), { id: "more" });

  async function load(after) {
    const seconds = Number(period.value);
    const since = seconds && !after && new Date(Date.now() - seconds * 1000).toISOString();
    const page = await call("GET", path, { query: { since, after, limit: 1000 } });
    if (!after) body.replaceChildren();
    body.append(...page.items.map(eventRow));
    next = page.next;
    more.hidden = !next;
  }

  await load();
  return html("div", {}, bar(period), table(["Time", "Action", "Target", "By", "From", "Detail"], body), bar(more));
}
