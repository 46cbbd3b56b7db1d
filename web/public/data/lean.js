// The lean stream gives a group's members as edits to those of the connection's previous result.
// Followers come in the same way, as edits to an earlier answer.

/** @import { Followers, Group, Result } from "./types.js" */

/** @typedef {(number | string)[]} Edits */
/** @typedef {Omit<Group, "members"> & {members?: string[], edits?: Edits}} LeanGroup */
/** @typedef {Omit<Result, "groups"> & {base?: number, groups: LeanGroup[]}} LeanResult */

/**
 * @param {LeanResult} lean
 * @param {Result | undefined} previous The last result of the same connection.
 * @returns {Result | null} Null if the two do not fit, and the connection must be made again.
 */
export function expand({ base, ...lean }, previous) {
  if (base !== undefined && base !== previous?.version) return null;
  const bases = base === undefined ? [] : (previous?.groups ?? []);
  const groups = [];
  for (const { edits, ...group } of lean.groups) {
    const old = bases.find(({ id }) => id === group.id);
    const members = edits ? old && edited(old.members, edits) : group.members;
    if (!members) return null;
    groups.push({ ...group, members });
  }
  return { ...lean, groups };
}

/**
 * @param {(Followers & {with_edits?: Edits, against_edits?: Edits})[]} groups
 * @param {Followers[]} bases
 * @returns {Followers[]}
 */
export function expandFollowers(groups, bases) {
  return groups.map((group) => {
    const old = bases.find(({ id }) => id === group.id);
    const whole = (/** @type {"with" | "against"} */ side) => {
      const edits = group[`${side}_edits`];
      const names = edits ? old && edited(old[side], edits) : group[side];
      if (!names) throw new Error("the followers do not fit the last that were read");
      return names;
    };
    return { id: group.id, with: whole("with"), against: whole("against") };
  });
}

/**
 * @param {string[]} old
 * @param {Edits} edits
 * @returns {string[] | null} Null if they pass the end of the old members.
 */
function edited(old, edits) {
  let passed = 0;
  const members = edits.flatMap((edit) => {
    if (typeof edit === "string") return edit;
    passed += Math.abs(edit);
    return edit > 0 ? old.slice(passed - edit, passed) : [];
  });
  return passed <= old.length ? members : null;
}
