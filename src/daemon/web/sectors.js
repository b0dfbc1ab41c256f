// Who holds each sector, and the steps that this console can take.

import { ask } from "./ask.js";
import { askForJob } from "./jobs.js";
import { button, byId, call, capital, element, factsOf, onButton, show } from "./page.js";

let sectors = [];
let own = []; // the names of those that this console held when it last could tell
let self = null;
let doubt = "";
let problem = "";
const awaited = new Set(); // sectors whose steps have no answer yet
let redraw = null;

export async function refreshSectors(status) {
  self = status?.node ?? self;
  [sectors, doubt] = await call("v1/sectors").then((lines) => [lines, ""], (error) => [[], `Holders are not known: ${error.message}`]);
  own = doubt ? own : sectors.filter(({ holder }) => holder === self).map(({ sector }) => sector);
}

// For a console that is out of touch.
export const sectorHeadline = () => own.length > 0 && ["wait", "May not be yours now: ", ...factsOf(own)];

function stepsFor({ holder, offered_to: offered }) {
  if (holder === self) {
    return [offered ? "take" : "offer", "release"];
  }
  return [holder ? (offered === self && "accept") || "seize" : "take"];
}

export function showSectors(status, isInTouch) {
  const badge = ({ settling }) => element("span", `state ${isInTouch && !settling ? "active" : "wait"}`,
    (!isInTouch && "unconfirmed") || (settling ? "settling: do not fly yet" : "yours"));
  const control = (sector, step) => Object.assign(
    button("quiet", sector.sector, `${step} ${sector.index}`, step === "take" && sector.holder ? "Keep" : capital(step)), { disabled: awaited.has(sector.sector) });
  byId("new-sector").hidden = status.read_only;
  byId("sector-doubt").hidden = isInTouch || sectors.length === 0;
  show("sector-problem", awaited.size > 0 ? "It is not decided yet…" : problem || doubt);
  show("sector-rows", ...sectors.map((sector) => element("li", "",
    element("div", "text", element("bdi", "name", sector.sector), " ", element("bdi", "", sector.summary),
      sector.holder === self ? badge(sector) : ""),
    element("div", "buttons", ...(status.read_only ? [] : stepsFor(sector).map((step) => control(sector, step)))))));
}

// Each step asks first, since a drone may be in the air. `after` is its last step as the page showed it.
async function change(step, sector, after) {
  const field = { offer: ["to", "To which console?"], seize: ["reason", "Why? Its holder is told."] }[step];
  const answer = await ask([`${capital(step)} `, element("bdi", "", sector), "?"], capital(step), field?.[1]);
  if (!answer) {
    return;
  }
  awaited.add(sector);
  redraw();
  problem = await askForJob("sector", `${capital(step)} ${sector}`, ["v1/sectors", { step, sector, ...(after && { after }), ...(field && { [field[0]]: answer }) }]);
  await refreshSectors();
  awaited.delete(sector);
  redraw();
}

export function startSectors(draw) {
  redraw = draw;
  onButton("sector-rows", ({ value, dataset }) => change(dataset.means.split(" ")[0], value, dataset.means.split(" ")[1]));
  byId("new-sector").addEventListener("submit", (event) => {
    event.preventDefault();
    change("take", byId("sector-name").value);
    event.target.reset();
  });
}
