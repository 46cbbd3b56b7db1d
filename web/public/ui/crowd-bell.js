import { counted, duration } from "../model/format.js";
import { byId, part, reconcile, setAttributes, setText } from "./dom.js";

/** @import { GroupEvent } from "../data/types.js" */

/**
 * Calls attention to each new crowd of the emerging views, whichever view is on show.
 * @template {GroupEvent & {view: string, age: number}} Event
 * @param {Event[]} crowds The last time that each formed or grew.
 * @param {(crowd: Event) => void} visit
 */
export function showCrowds(crowds, visit) {
  const bells = byId("crowd");
  bells.hidden = crowds.length === 0;
  const keyOf = (/** @type {Event} */ { view, id }) => `${view} ${id}`;
  reconcile(bells, crowds, keyOf, (bell, crowd) => {
    setText(part(bell, "text"), `${counted(crowd.size, "name")}, ${duration(crowd.age)} ago`);
    setAttributes(bell, { title: `${crowd.sample.join(" ")} …` });
    bell.onclick = () => visit(crowd);
  });
}
