// Keeps the part of a view that is marked `data-live` up to date, for as long as it is so marked.

const REFRESH_MS = 1500;
let shown = document.querySelector("[data-live]")?.outerHTML;

async function refresh() {
  const old = document.querySelector("[data-live]");
  if (!old) return;
  try {
    if (document.hidden || !getSelection().isCollapsed) return;
    const response = await fetch(old.dataset.live);
    document.getElementById("gone").hidden = response.ok;
    if (!response.ok) return;
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const fresh = page.querySelector("[data-live]");
    if (!fresh) return location.replace(old.dataset.live);
    if (fresh.outerHTML === shown || old.querySelector(":active")) return;
    shown = fresh.outerHTML;
    for (const open of old.querySelectorAll("details[open]")) {
      page.getElementById(open.id)?.setAttribute("open", "");
    }
    const focused = old.querySelector("button:focus")?.textContent;
    old.replaceWith(fresh);
    [...fresh.querySelectorAll("button")].find((each) => each.textContent === focused)?.focus();
  } catch {
    document.getElementById("gone").hidden = false;
  } finally {
    setTimeout(refresh, REFRESH_MS);
  }
}

setTimeout(refresh, REFRESH_MS);
