// Calls the controller that served this page. The token lasts as long as the browser's tab.

export const session = {
  token: () => sessionStorage.getItem("token"),
  begin: (token) => sessionStorage.setItem("token", token),
  end: () => sessionStorage.removeItem("token"),
};

export async function call(method, path, { query = {}, body, signal } = {}) {
  const given = Object.entries(query).filter(([, value]) => value);
  const url = `/v1/${path.map(encodeURIComponent).join("/")}?${new URLSearchParams(given)}`;
  const headers = { authorization: `Bearer ${session.token()}`, "content-type": "application/json" };
  const reply = await fetch(url, { method, headers, signal, body: body && JSON.stringify(body) });
  const content = await reply.json();
  if (!reply.ok) throw new Error(content.message);
  return content;
}
