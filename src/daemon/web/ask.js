// The questions that come before a command which may be a slip.

import { actingIn, buttonFor, buttonsOf, countOf } from "./buttons.js";
import { byId, capital, element, show } from "./page.js";
import { expecting } from "./rows.js";
import { AIMING_MS } from "./taps.js";

// With a `field`, it gives the words that are typed there.
export function ask(question, yes, field) {
  const dialog = byId("asking");
  show("question", ...question);
  show("yes", yes);
  show("ask-label", field || "");
  byId("ask-more").hidden = !field;
  byId("answer").value = "";
  const holdBack = (isHeld) => ["yes", "no"].forEach((id) => byId(id).toggleAttribute("disabled", isHeld));
  holdBack(true);
  const timer = setTimeout(() => {
    holdBack(false);
    byId(field ? "answer" : "no").focus();
  }, AIMING_MS); // they may appear under the finger
  dialog.showModal();
  return new Promise((answer) => {
    byId("yes").onclick = () => (field ? byId("answer").value.trim() && answer(byId("answer").value.trim()) : answer(true));
    byId("answer").onkeydown = (press) => {
      if (press.key === "Enter" && !press.isComposing) {
        press.preventDefault(); // or it would press the button that gets the focus back
        byId("yes").click();
      }
    };
    byId("no").onclick = dialog.oncancel = () => answer(false);
  }).finally(() => {
    clearTimeout(timer);
    dialog.close();
  });
}

// `units` are its targets as the page shows them, and `where` ends the question. Gives nothing if it is not meant,
// and otherwise the options with which the console refuses it if it would now go to other units.
export async function confirmed(text, units, where, isSlip) {
  const button = buttonFor(text);
  const usual = buttonsOf(units).map(({ action }) => `“${action}”`);
  if (!button) {
    const question = ["“", element("bdi", "", text), usual.length > 0 ? `” is not ${usual.join(" or ")}. Send it all the same?` : "” goes to a whole zone. Send it?"];
    return (usual.length === 0 && !where.zone) || await ask(question, "Send") ? {} : null;
  }
  const acting = where.zone ? actingIn(units, button) : units;
  const isMany = acting.length > 1 || (where.zone && units.length === 0);
  const whom = where.name && !where.zone ? element("bdi", "", where.name) : (units.length > 0 && countOf(acting)) || "every unit";
  const question = [`${capital(button.action)} `, whom, ...(where.zone ? [" in zone ", element("bdi", "", where.zone)] : []), "?"];
  const asks = isSlip || (isMany && button.side === "unsafe");
  if (asks && !await ask(question, capital(button.action))) {
    return null;
  }
  const isShown = (asks || where.name) && acting.length > 0 && acting.every(({ node }) => node);
  return isShown ? expecting(acting) : {};
}
