// A group's circle is its members and the names that follow or oppose it.

/** @import { Followers, Group } from "../data/types.js" */
/** @import { Book, Exposure } from "../positions/book.js" */

/**
 * @typedef {object} Circle
 * @property {number} id
 * @property {string[]} members
 * @property {string[]} following
 * @property {string[]} opposing
 * @property {boolean} isKnown Its followers have been read.
 * @property {boolean} isDoubtful It rests on one step or is warming up, so it leads nobody.
 */

/**
 * @typedef {object} Picture The circles of one version.
 * @property {number} version
 * @property {Circle[]} circles
 * @property {string} remark Why the followers are not known, or "".
 */

/**
 * @typedef {object} Stake What a book holds in a circle.
 * @property {Exposure} members
 * @property {Exposure} following
 * @property {Exposure} opposing
 * @property {number} gross Of all three.
 * @property {number} bet The net that rises with the group: a short in an opposer counts as a long.
 */

/**
 * No name is in two circles. An alert does not wait for its version's followers, and takes
 * older ones. So any that has since become a member is left out of them.
 * @param {Group[]} groups
 * @param {Followers[] | undefined} followers
 * @returns {Circle[]}
 */
export function circlesOf(groups, followers) {
  const grouped = new Set(followers && groups.flatMap((group) => group.members));
  const outside = (/** @type {string[]} */ names = []) => names.filter((n) => !grouped.has(n));
  return groups.map(({ id, members, rests_on, warming_up }) => {
    const isDoubtful = Boolean(rests_on ?? warming_up);
    const own = followers?.find((other) => other.id === id);
    const led = isDoubtful ? undefined : own;
    const [following, opposing] = [outside(led?.with), outside(led?.against)];
    return { id, members, following, opposing, isKnown: own !== undefined, isDoubtful };
  });
}

/**
 * @param {Book} book
 * @param {Circle[]} circles
 * @returns {Stake} In all of them together.
 */
export function stakeIn(book, circles) {
  const [members, following, opposing] = /** @type {const} */ ([
    "members",
    "following",
    "opposing",
  ]).map((kind) => book.exposure(circles.flatMap((circle) => circle[kind])));
  const gross = members.gross + following.gross + opposing.gross;
  return { members, following, opposing, gross, bet: members.net + following.net - opposing.net };
}
