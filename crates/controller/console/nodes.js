// Every node with its disk and its lag, and for acceptors what keeps their log from being trimmed.

import { call } from "./api.js";
import { bytes, html, reporting, row, table } from "./dom.js";

const REFRESH_MILLISECONDS = 2000;
const PATIENCE_MILLISECONDS = 10_000;
const ROLES = ["acceptor", "pageserver", "compute", "gateway", "controller"];

const size = (count) => (count == null ? "" : bytes(count));

function disk({ disk_bytes, disk_limit_bytes, scratch_bytes }) {
  const fullness = { value: disk_bytes / disk_limit_bytes, high: 0.67 };
  return html("span", {}, disk_limit_bytes ? html("meter", fullness) : null, size(disk_bytes ?? scratch_bytes));
}

const nodeRow = ({ name, role, state, problem, zone, address, load }) =>
  row([
    name,
    role,
    html("span", { class: state, title: problem ?? "" }, state),
    zone,
    address,
    disk(load),
    size(load.ingest_lag_bytes),
    size(load.upload_lag_bytes),
    role === "compute" ? load.computes : null,
  ]);

const heldRow = ({ tenant, timeline, bytes: count, reason }) =>
  row([html("a", { href: `#/tenants/${tenant}` }, tenant), timeline, bytes(count), reason]);

export async function nodesView() {
  const [nodesBody, heldBody] = [html("tbody"), html("tbody")];

  async function refresh() {
    const signal = AbortSignal.timeout(PATIENCE_MILLISECONDS);
    const get = (name, body) =>
      call("GET", [name], { signal }).catch((error) => {
        body.replaceChildren();
        throw signal.aborted ? new Error("The controller does not answer.") : error;
      });
    const [{ nodes }, { logs }] = await Promise.all([get("nodes", nodesBody), get("held-logs", heldBody)]);
    nodes.sort((a, b) => ROLES.indexOf(a.role) - ROLES.indexOf(b.role));
    nodesBody.replaceChildren(...nodes.map(nodeRow));
    heldBody.replaceChildren(...logs.map(heldRow));
  }

  await refresh();
  const tick = () => (nodesBody.isConnected ? refresh() : clearInterval(timer));
  const timer = setInterval(reporting(tick), REFRESH_MILLISECONDS);
  return html(
    "section",
    {},
    html("h1", {}, "Nodes"),
    table(["Name", "Role", "State", "Zone", "Address", "Disk", "Not ingested", "Not uploaded", "Computes"], nodesBody),
    html("h2", {}, "What holds back trimming"),
    table(["Tenant", "Timeline", "Log kept", "Why"], heldBody),
  );
}
