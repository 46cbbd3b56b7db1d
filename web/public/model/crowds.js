// Which groups count as new.

/** @import { Group, GroupEvent, Result } from "../data/types.js" */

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

/** With less of a crowd than this, a group has only picked up some strays. */
const HEIR_SHARE = 0.25;

/**
 * @template {GroupEvent & {view: string, members: string[]}} Event
 * @param {Event[]} rises Newest first, each with all who are known to have been in its group.
 * @returns {Event[]} The newest of each crowd, which may have had several ids.
 */
export function ofEachCrowd(rises) {
  return rises.filter(({ view, id, members }, at) => {
    const own = new Set(members);
    return !rises.slice(0, at).some((other) => {
      const shared = other.members.filter((one) => own.has(one)).length;
      const least = HEIR_SHARE * Math.min(own.size, other.members.length);
      return other.view === view && (other.id === id || shared >= least);
    });
  });
}

/**
 * The group that a crowd has become. Its pieces merge, and the whole may take any of their ids or a
 * new one, so it is known by its members.
 * @param {string[]} members Those that it last had.
 * @param {Group[]} groups Largest first.
 * @returns {Group | undefined}
 */
export function heirOf(members, groups) {
  const known = new Set(members);
  const counts = groups.map((group) => group.members.filter((one) => known.has(one)).length);
  const most = Math.max(...counts);
  return most >= Math.max(2, HEIR_SHARE * known.size) ? groups[counts.indexOf(most)] : undefined;
}
