// Names, sectors, and questions about who is in a group.

import { groupBy } from "./group-by.js";
import { anyCase } from "./spelling.js";

/** @import { Group, Instrument } from "../data/types.js" */
/** @import { Scene } from "./status.js" */

/** @typedef {Instrument & {group?: Group}} Match */

/** As many as the style sheet has colours for. */
const SECTOR_COLOURS = 12;

export class Directory {
  #instruments;
  #colours;

  /** @param {Instrument[]} instruments */
  constructor(instruments) {
    this.#instruments = new Map(instruments.map((instrument) => [instrument.symbol, instrument]));
    const sectors = [...new Set(instruments.map(({ sector }) => sector))].filter(Boolean).sort();
    this.#colours = new Map(sectors.map((sector, rank) => [sector, String(rank % SECTOR_COLOURS)]));
    this.hasSectors = sectors.length > 0;
  }

  /**
   * @param {string} symbol
   * @returns {Instrument}
   */
  get(symbol) {
    return this.#instruments.get(symbol) ?? { symbol, name: "", sector: "" };
  }

  /** @returns {Map<string, string[]>} The symbols of each sector, in the order of their names. */
  bySector() {
    const members = groupBy([...this.#instruments.keys()], (symbol) => this.get(symbol).sector);
    return new Map([...this.#colours.keys()].map((sector) => [sector, members.get(sector) ?? []]));
  }

  /** @param {string} sector */
  colour(sector) {
    return this.#colours.get(sector) ?? "none";
  }

  /**
   * @param {string[]} members
   * @returns {Map<string, number>} How many are in each sector. Those without one are left out.
   */
  sectors(members) {
    const counts = new Map();
    for (const member of members) {
      const sector = this.#instruments.get(member)?.sector;
      if (sector) counts.set(sector, (counts.get(sector) ?? 0) + 1);
    }
    return counts;
  }

  /**
   * The exact symbol, then symbols that start with the text, then names that do, and then names
   * that contain it. Members of a group come first within each.
   * @param {string} text
   * @param {Group[]} groups
   * @param {Iterable<string>} carried The feed's symbols.
   * @param {number} limit
   * @returns {Match[]}
   */
  search(text, groups, carried, limit) {
    const wanted = text.trim().toUpperCase();
    if (!wanted) return [];
    const groupOf = new Map(groups.flatMap((group) => group.members.map((one) => [one, group])));
    /** @type {Match[][]} */
    const [exact, starting, beginning, named] = [[], [], [], []];
    for (const symbol of new Set([...groupOf.keys(), ...carried, ...this.#instruments.keys()])) {
      const instrument = this.get(symbol);
      const upper = symbol.toUpperCase();
      let tier = upper === wanted ? exact : starting;
      if (!upper.startsWith(wanted)) tier = named;
      if (tier === named && instrument.name.toUpperCase().startsWith(wanted)) tier = beginning;
      if (tier.length >= limit) continue;
      if (tier === named && !instrument.name.toUpperCase().includes(wanted)) continue;
      tier.push({ ...instrument, group: groupOf.get(symbol) });
    }
    // Of symbols that differ only in case, the one that was typed is first, and then the plain one.
    const rank = (/** @type {Match} */ { symbol }) => [wanted, text.trim()].lastIndexOf(symbol);
    return [...exact.sort((a, b) => rank(b) - rank(a)), ...starting, ...beginning, ...named].slice(
      0,
      limit,
    );
  }
}

/**
 * @param {string[]} before
 * @param {string[]} after
 */
export function turnover(before, after) {
  const [was, is] = [new Set(before), new Set(after)];
  return {
    joined: after.filter((member) => !was.has(member)),
    left: before.filter((member) => !is.has(member)),
  };
}

/**
 * Where a symbol is, in words that claim no more than is known.
 * @param {string} symbol
 * @param {Scene} scene
 * @param {Map<string, string> | null} carried The feed's symbols by their keys, if known.
 * @returns {{id?: number, text: string}}
 */
export function whereIs(symbol, { result, stale, pending, history }, carried, keyOf = anyCase) {
  if (!result || pending !== undefined) return { text: "no result to look in" };
  const id = result.groups.find(({ members }) => holds(members, symbol, keyOf))?.id;
  const was = stale ? "was " : "";
  if (id !== undefined) return { id, text: `${was}in #${id}` };
  // The feed forgets a symbol that has stopped quoting.
  const isAbsent = !history && carried && !carried.has(keyOf(symbol));
  const none = `${was}in no group${result.definition ? " of this list" : ""}`;
  return { text: isAbsent ? "not seen in the feed" : none };
}

/**
 * @param {string[]} members
 * @param {string} symbol
 */
export function holds(members, symbol, keyOf = anyCase) {
  const key = keyOf(symbol);
  return members.some((member) => keyOf(member) === key);
}
