import { fullTime } from "../model/status.js";
import { part, setAttributes, setText } from "./dom.js";

/**
 * Marks a group that rests on a single step, wherever it is shown.
 * @param {Element} parent
 * @param {number | undefined} version That step's.
 */
export function showRestsOn(parent, version) {
  const mark = part(parent, "rests-on");
  setText(mark, version ? "one step" : "");
  const title = version ? `It would not hold without the move at ${fullTime(version)}.` : "";
  setAttributes(mark, { title });
}
