/** @import { Result, SizesAt } from "../data/types.js" */

export const SIZE_STEPS = 300;

/** Each group's size over the last SIZE_STEPS steps, and no further back. */
export class Sizes {
  /** @type {Map<number, Map<number, number>>} By version, and then by id. */
  versions = new Map();
  #newest = 0;
  #step = 1;

  /** @param {Result} result The newest. */
  advance({ version, step, groups }) {
    this.#newest = version;
    this.#step = step;
    this.fill([
      { version, groups: groups.map(({ id, members }) => ({ id, size: members.length })) },
    ]);
  }

  /** @param {SizesAt[]} earlier */
  fill(earlier) {
    for (const { version, groups } of earlier) {
      this.versions.set(version, new Map(groups.map(({ id, size }) => [id, size])));
    }
    for (const version of this.versions.keys()) {
      if (version <= this.#newest - SIZE_STEPS * this.#step) this.versions.delete(version);
    }
  }

  /**
   * @param {number} id
   * @returns {(number | null)[]} Oldest first: 0 where it was not listed, and null with no result.
   */
  of(id) {
    return Array.from({ length: SIZE_STEPS }, (_, index) => {
      const version = this.#newest - (SIZE_STEPS - 1 - index) * this.#step;
      const listed = this.versions.get(version);
      return listed ? (listed.get(id) ?? 0) : null;
    });
  }
}
