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
 * @returns {Event[]} Those of groups that have just formed, newest first.
 */
export function newlyFormed(events, result) {
  const formed = events.filter((event) => event.kind === "formed" && isRecent(event, result));
  return formed.sort((a, b) => b.version - a.version);
}
