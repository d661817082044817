// One branch: what it is, what can be done to it, and its log, diff and settings.

import { address, call, go } from "./api.js";
import { ask, bar, button, bytes, date, duration, facts, html, notify, select, tabs } from "./dom.js";
import { diffView, logView, settingsView } from "./inspect.js";
import { LIFETIMES, momentTools } from "./moment.js";

function actions(path, branch, isAwake) {
  const name = `${branch.tenant}/${branch.name}`;
  const done = (text, next) => {
    notify(text);
    go(next);
  };
  const post = (operation, text) => call("POST", [...path, ...operation.split("/")]).then(() => done(text));

  async function reset() {
    if (!(await ask("Reset", `${name} loses all its changes, and becomes a new fork of ${branch.parent}.`))) return;
    await post("reset", `Reset ${name}.`);
  }

  async function expire() {
    const lifetime = select("new-lifetime", "Time to live", LIFETIMES);
    if (!(await ask("Set", `When should ${name} be deleted?`, lifetime))) return;
    await call("PATCH", path, { body: { ttl_seconds: Number(lifetime.value) || null } });
    done(`Changed when ${name} expires.`);
  }

  async function stop() {
    if (!(await ask("Stop", `The sessions of ${name} end. The next connection wakes it again.`))) return;
    await post("compute/stop", `Stopped ${name}.`);
  }

  async function rotate() {
    if (!(await ask("Change", `The sessions of ${name} end, and its old URLs stop working.`))) return;
    await post("rotate-password", `${name} has a new password.`);
  }

  async function remove() {
    if (!(await ask("Delete", `${name} is deleted and its sessions end. A short-lived fork cannot be undeleted.`))) return;
    const { purge_at } = await call("DELETE", path);
    const fate = purge_at ? `It can be undeleted until ${date(purge_at)}.` : "It is gone for good.";
    done(`Deleted ${name}. ${fate}`, path.slice(0, 2));
  }

  const guarded = branch.protected ? { disabled: "", title: "It is protected" } : {};
  return bar(
    isAwake
      ? button("Stop", stop, { id: "stop" })
      : button("Wake", () => post("compute/start", `${name} is awake.`), { id: "wake" }),
    branch.protected
      ? button("Unprotect", () => post("unprotect", `${name} is not protected.`), { id: "unprotect" })
      : button("Protect", () => post("protect", `${name} is protected.`), { id: "protect" }),
    button("Expiry", expire, { id: "expire", ...guarded }),
    button("New password", rotate, { id: "rotate" }),
    branch.parent ? button("Reset", reset, { id: "reset", class: "danger", ...guarded }) : null,
    button("Delete", remove, { id: "delete", class: "danger", ...guarded }),
  );
}

const usageFacts = (usage) => [
  ["Postgres", usage.awake ? "awake" : "asleep"],
  ["Stored", bytes(usage.stored_bytes)],
  ["WAL written", bytes(usage.wal_bytes)],
  ["Compute time", duration(usage.compute_seconds)],
];

export async function branchView(tenant, name, tab) {
  const pathOf = (branch) => ["tenants", tenant, "branches", branch];
  const path = pathOf(name);
  // A branch can be managed even while its size cannot be had.
  const [branch, usage] = await Promise.all([call("GET", path), call("GET", [...path, "usage"]).catch(() => null)]);
  const views = { diff: diffView, settings: settingsView };
  const parent = html("span", {}, html("a", { href: address(pathOf(branch.parent)) }, branch.parent), ` at ${branch.forked_at}`);
  return html(
    "section",
    {},
    html("h1", {}, html("a", { href: address(["tenants", tenant]) }, tenant), `/${name}`),
    facts([
      ...(branch.parent ? [["Forked from", parent]] : []),
      ["Created", date(branch.created_at)],
      ["Expires", branch.expires_at ? date(branch.expires_at) : branch.protected ? "never: protected" : "never"],
      ...(usage ? usageFacts(usage) : []),
    ]),
    actions(path, branch, usage?.awake),
    momentTools(tenant, name, (fork) => go(pathOf(fork.name))).element,
    tabs({ Log: address(path), Diff: address([...path, "diff"]), Settings: address([...path, "settings"]) }),
    await (views[tab] ?? logView)(path, branch),
  );
}
