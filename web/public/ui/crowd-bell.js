import { counted, duration } from "../model/format.js";
import { byId, part, setAttributes, setText } from "./dom.js";

/** @import { GroupEvent } from "../data/types.js" */

/**
 * Calls attention to the newest crowd of an emerging view, whichever view is on show.
 * @template {GroupEvent & {age: number}} Event
 * @param {Event | undefined} newest The last time that one formed or grew.
 * @param {(crowd: Event) => void} visit
 */
export function showCrowd(newest, visit) {
  const bell = byId("crowd");
  bell.hidden = !newest;
  if (!newest) return;
  const ago = `${duration(newest.age)} ago`;
  setText(part(bell, "text"), `${counted(newest.size, "name")}, ${ago}`);
  setAttributes(bell, { title: `${newest.sample.join(" ")} …` });
  bell.onclick = () => visit(newest);
}
