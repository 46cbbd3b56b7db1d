import { counted, duration } from "../model/format.js";
import { byId, part, setAttributes, setText } from "./dom.js";

/** @import { GroupEvent } from "../data/types.js" */

/**
 * Calls attention to the newest crowd of an emerging view, whichever view is on show.
 * @template {GroupEvent} Event
 * @param {Event[]} crowds Newest first.
 * @param {number} now The newest version.
 * @param {(crowd: Event) => void} visit
 */
export function showCrowds([newest, ...others], now, visit) {
  const bell = byId("crowd");
  bell.hidden = !newest;
  if (!newest) return;
  const more = others.length > 0 ? `, and ${others.length} more` : "";
  const doubt = newest.rests_on ? " (one step)" : "";
  const ago = `${duration(now - newest.version)} ago`;
  setText(part(bell, "text"), `${counted(newest.size, "name")}${doubt}, ${ago}${more}`);
  setAttributes(bell, { title: `${newest.sample.join(" ")} …` });
  bell.onclick = () => visit(newest);
}
