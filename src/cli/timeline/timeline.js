// Shows a timeline a part at a time, since a browser takes minutes to lay out a whole incident.

const ROWS_SHOWN = 500;
const TROUBLE = new Set(["failed", "overtaken", "not sent", "unknown", "paused", "silent", "off"]);
const [KIND, TARGETS, OUTCOME] = [1, 6, 8];

const byId = (id) => document.getElementById(id);
const element = (tag, textContent) => Object.assign(document.createElement(tag), { textContent });
const isTrouble = (row) => TROUBLE.has(row[OUTCOME]) || (row[OUTCOME] === "sent" && row[TARGETS] !== "");

const { rows, mesh, gaps } = JSON.parse(byId("data").textContent);
let matches = rows;
let first = 0;

function drawRow(row) {
  const [time, kind, index, sender, name, text, targets, subject, outcome, detail, timeFrom] = row;
  const line = Object.assign(element("tr", ""), { className: isTrouble(row) ? "trouble" : "" });
  line.append(...[
    `${timeFrom.endsWith("estimated") ? "about " : ""}${time.replace("T", " ").replace("Z", "")}`,
    index ? `${kind} ${index}` : kind, name || sender, subject ? `${subject}: ${text}` : text, targets, outcome, detail,
  ].map((cell) => element("td", cell)));
  line.firstChild.title = timeFrom;
  return line;
}

function draw(from) {
  first = from;
  const part = matches.slice(first, first + ROWS_SHOWN);
  byId("rows").replaceChildren(...part.map(drawRow));
  byId("count").textContent = part.length > 0 ? `${first + 1} to ${first + part.length} of ${matches.length}` : "No row matches.";
  byId("earlier").disabled = first === 0;
  byId("later").disabled = first + ROWS_SHOWN >= matches.length;
}

function filter() {
  const shown = byId("shown").value;
  const words = byId("search").value.toLowerCase().split(" ").filter(Boolean);
  const hasWords = (text) => words.every((word) => text.includes(word));
  matches = rows.filter((row) => (!shown || row[KIND] === shown || (shown === "trouble" && isTrouble(row)))
    && (words.length === 0 || hasWords(row.slice(0, -1).join(" ").toLowerCase())));
  draw(0);
}

const outcomes = new Map();
rows.filter((row) => row[KIND] === "command").forEach((row) => outcomes.set(row[OUTCOME], (outcomes.get(row[OUTCOME]) || 0) + 1));
byId("summary").textContent = `Mesh ${mesh}. Commands: ${[...outcomes].map(([word, count]) => `${count} ${word}`).join(", ") || "none"}.`;
byId("gaps").append(...gaps.map((gap) => element("p", gap)));
byId("search").addEventListener("input", filter);
byId("shown").addEventListener("change", filter);
byId("earlier").addEventListener("click", () => draw(first - ROWS_SHOWN));
byId("later").addEventListener("click", () => draw(first + ROWS_SHOWN));
filter();
