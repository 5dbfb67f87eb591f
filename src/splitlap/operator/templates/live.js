// Fetches this page again every two seconds, and swaps in the parts that change.
const form = document.querySelector("form");
const lost = document.getElementById("lost");
let newest = 0;

async function refresh() {
  const turn = ++newest;
  try {
    const answer = await fetch("?" + new URLSearchParams(new FormData(form)));
    if (!answer.ok) throw new Error(answer.statusText);
    const page = new DOMParser().parseFromString(await answer.text(), "text/html");
    if (turn !== newest) return; // a later filter has overtaken this one
    for (const id of ["job", "offices"]) {
      document.getElementById(id).replaceChildren(...page.getElementById(id).childNodes);
    }
    lost.hidden = true;
  } catch {
    lost.hidden = false;
  }
}

async function poll() {
  const reading = getSelection().type === "Range";
  if (!document.hidden && !reading) await refresh();
  setTimeout(poll, 2000);
}

form.addEventListener("input", refresh);
form.addEventListener("submit", (event) => event.preventDefault());
setTimeout(poll, 2000);
