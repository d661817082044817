// Calls the controller that served this page. The token lasts as long as the browser's tab.

export const session = {
  token: () => sessionStorage.getItem("token"),
  // What the token reaches: `tenant` is null for an operator.
  identity: () => JSON.parse(sessionStorage.getItem("identity")),
  isOperator: () => session.identity()?.tenant === null,
  async begin(token) {
    const identity = await call("GET", ["identity"], { token });
    sessionStorage.setItem("token", token);
    sessionStorage.setItem("identity", JSON.stringify(identity));
  },
  end: () => sessionStorage.clear(),
};

export async function call(method, path, { query = {}, body, token = session.token() } = {}) {
  // A browser resolves these, even when escaped, and would ask for another path.
  if (path.some((part) => /^\.{0,2}$/.test(part))) throw new Error("That is not a name.");
  const given = Object.entries(query).filter(([, value]) => value);
  const url = `/v1/${path.map(encodeURIComponent).join("/")}?${new URLSearchParams(given)}`;
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const reply = await fetch(url, { method, headers, body: body && JSON.stringify(body) });
  const content = await reply.json();
  if (!reply.ok) throw new Error(content.message);
  return content;
}

export async function everyItem(path) {
  const items = [];
  let after;
  do {
    const page = await call("GET", path, { query: { limit: 1000, after } });
    items.push(...page.items);
    after = page.next;
  } while (after);
  return items;
}

// A page of the console has the same path as its subject has in the API.
export const address = (path) => `#/${path.map(encodeURIComponent).join("/")}`;

// Shows the page at `path`, or the present one again.
export function go(path) {
  if (path && address(path) !== location.hash) location.hash = address(path);
  else dispatchEvent(new HashChangeEvent("hashchange"));
}
