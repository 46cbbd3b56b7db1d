import { fullTime } from "../model/status.js";
import { part, setAttributes, setText } from "./dom.js";

/** @import { Group } from "../data/types.js" */

/**
 * Marks a group that rests on a single step or is warming up, wherever it is shown.
 * @param {Element} parent
 * @param {Group | undefined} group
 */
export function showDoubt(parent, group) {
  const mark = part(parent, "rests-on");
  const [text, title] = doubtOf(group);
  setText(mark, text);
  setAttributes(mark, { title });
}

/**
 * @param {Group | undefined} group
 * @returns {[string, string]} The mark, and what it means.
 */
function doubtOf(group) {
  if (group?.rests_on) {
    return ["one step", `It would not hold without the move at ${fullTime(group.rests_on)}.`];
  }
  if (!group?.warming_up) return ["", ""];
  return ["warming up", "Its members traded in too little of the window, so it may be chance."];
}
