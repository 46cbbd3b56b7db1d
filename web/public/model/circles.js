// A group's circle is its members and the names that follow or oppose it.

import { groupBy } from "./group-by.js";

/** @import { Followers, Group } from "../data/types.js" */
/** @import { Book, Exposure } from "../positions/book.js" */

/**
 * @typedef {object} Circle
 * @property {number} id
 * @property {number} since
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
  return groups.map(({ id, since, members, rests_on, warming_up }) => {
    const isDoubtful = Boolean(rests_on ?? warming_up);
    const own = followers?.find((other) => other.id === id);
    const led = isDoubtful ? undefined : own;
    const [following, opposing] = [outside(led?.with), outside(led?.against)];
    return { id, since, members, following, opposing, isKnown: own !== undefined, isDoubtful };
  });
}

const KINDS = /** @type {const} */ (["members", "following", "opposing"]);

/**
 * A file may have thousands of small books, so each looks up its own symbols, and not every name
 * of every circle.
 * @param {Book[]} books They match symbols alike.
 * @param {Circle[]} circles
 * @returns {Circle[][]} For each book, the circles that it has a stake in, cut down to its symbols.
 */
export function heldCircles(books, circles) {
  if (books.length === 0) return [];
  const names = circles.flatMap((circle) =>
    KINDS.flatMap((kind) => circle[kind].map((symbol) => ({ circle, kind, symbol }))),
  );
  const places = groupBy(names, ({ symbol }) => books[0].keyOf(symbol));
  return books.map(({ symbols }) => {
    const held = symbols.flatMap((key) => places.get(key) ?? []);
    return [...groupBy(held, ({ circle }) => circle)].map(([circle, some]) => {
      /** @type {Circle} */
      const cut = { ...circle, members: [], following: [], opposing: [] };
      for (const { kind, symbol } of some) cut[kind].push(symbol);
      return cut;
    });
  });
}

/**
 * @param {Book} book
 * @param {Circle[]} circles
 * @returns {Stake} In all of them together.
 */
export function stakeIn(book, circles) {
  const [members, following, opposing] = KINDS.map((kind) =>
    book.exposure(circles.flatMap((circle) => circle[kind])),
  );
  const gross = members.gross + following.gross + opposing.gross;
  return { members, following, opposing, gross, bet: members.net + following.net - opposing.net };
}
