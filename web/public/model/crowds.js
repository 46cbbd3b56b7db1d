// Which groups count as new.

/** @import { GroupEvent, Result } from "../data/types.js" */

/** An event is called recent for this many versions. */
export const RECENT_STEPS = 60;

/**
 * @param {GroupEvent} event
 * @param {Result | undefined} result The one on show.
 */
export function isRecent({ version }, result) {
  if (!result) return false;
  return version <= result.version && result.version - version < RECENT_STEPS * result.step;
}

/**
 * @template {GroupEvent} Event
 * @param {Event[]} events
 * @param {Result | undefined} result
 * @returns {Event[]} Those of groups that have just formed or grown, newest first.
 */
export function recentRises(events, result) {
  const rises = events.filter((event) => event.kind !== "broke_up" && isRecent(event, result));
  return rises.sort((a, b) => b.version - a.version || b.size - a.size);
}

/**
 * The id under which a crowd has gone on, if the one that it had has left the list.
 * @param {number | undefined} id
 * @param {{view: string, id: number} | undefined} crowd The newest event of a crowd.
 * @param {Result | undefined} result
 */
export function heirOf(id, crowd, result) {
  if (id === undefined || !crowd || crowd.view !== result?.view) return undefined;
  const ids = result.groups.map((group) => group.id);
  return !ids.includes(id) && ids.includes(crowd.id) ? crowd.id : undefined;
}
