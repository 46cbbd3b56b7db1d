import { turnover } from "../model/members.js";
import { NOT_FOUND, isRefusal, reasonOf } from "./api.js";
import { Paced } from "./paced.js";

/** @import { Api } from "./api.js" */
/** @import { Group, GroupDetail, Result } from "./types.js" */

/**
 * @typedef {object} Options
 * @property {number} limit How many members to chart.
 * @property {string[]} sought Members that must be among them.
 * @property {number} steps How far back to look for who joined and left.
 */

/**
 * @typedef {object} Findings All of one version.
 * @property {Result} result
 * @property {Group} group
 * @property {GroupDetail | null} detail Null if retention has deleted part of the window.
 * @property {number} compared The version that the members are compared with.
 * @property {{joined: string[], left: string[]} | null} turnover Null if it was not listed then.
 * @property {string} [uncompared] The cause, if there is no result to compare with.
 */

/** Charts that move every second cannot be read. */
const PAUSE_MS = 3000;

/** What is known of the open group. */
export class Study {
  /** @type {Findings | null} */
  findings = null;
  problem = "";
  #api;
  #changed;
  /** @type {{result: Result, group: Group, options: Options} | null} */
  #wanted = null;
  /** Findings of one subject are never kept for another. */
  #subject = "";
  /** Findings that were asked for under another key are no longer wanted. */
  #key = "";
  /** Whether the sample on show is this screen's own, and not the one that all share. */
  #hasOwnSample = false;
  /** The last sample. It outlasts the findings, which go while another version is slow to come. */
  #charted = { view: "", id: 0, shown: /** @type {string[]} */ ([]) };
  #loading = new Paced(() => this.#load(), PAUSE_MS);

  /**
   * @param {Api} api
   * @param {() => void} changed
   */
  constructor(api, changed) {
    this.#api = api;
    this.#changed = changed;
  }

  close() {
    this.#loading.stop();
  }

  /**
   * A live group that leaves the list is studied as it last was.
   * @param {Result | undefined} result
   * @param {number | undefined} id
   * @param {boolean} history
   * @param {Options} options
   */
  follow(result, id, history, options) {
    const group = result?.groups.find((other) => other.id === id);
    const subject = [result?.view, id, history].join();
    const key = [subject, history && result?.version, ...Object.values(options)].join();
    const isNew = key !== this.#key;
    if (isNew) this.problem = "";
    if (subject !== this.#subject || (isNew && !group && history)) {
      this.findings = this.#wanted = null;
    }
    [this.#subject, this.#key] = [subject, key];
    const listed = result && group ? { result, group } : this.#wanted;
    if (!listed || (!isNew && listed.result === this.#wanted?.result)) return;
    this.#wanted = { ...listed, options };
    if (isNew) this.#loading.now();
    else this.#loading.soon();
  }

  async #load() {
    if (!this.#wanted) return;
    const key = this.#key;
    const { result, group, options } = this.#wanted;
    const before = Math.max(group.since, result.version - options.steps * result.step);
    try {
      const [detail, { result: earlier, cause }] = await Promise.all([
        this.#sample(result, group, options).catch(nullIfDeleted),
        this.#api.result(result.view, before, "earlier"),
      ]);
      if (key !== this.#key) return;
      const was = earlier?.groups.find((other) => other.id === group.id);
      const changes = was ? turnover(was.members, group.members) : null;
      const compared = earlier?.version ?? before;
      this.findings = { result, group, detail, compared, turnover: changes, uncompared: cause };
      if (detail) this.#charted = { view: result.view, id: group.id, shown: detail.shown };
      this.problem = "";
    } catch (error) {
      if (key !== this.#key) return;
      this.problem = reasonOf(error);
      this.#loading.soon();
    }
    this.#changed();
  }

  /**
   * Screens that ask alike share one answer, so members are named only where that answer would
   * drop one that is charted or sought.
   * @param {Result} result
   * @param {Group} group
   * @param {Options} options
   */
  async #sample({ view, version }, { id, members }, { limit, sought }) {
    const before =
      this.#charted.view === view && this.#charted.id === id ? this.#charted.shown : [];
    const charted = before.length <= limit && members.length > limit ? before : [];
    const places = new Map(members.map((member, place) => [member, place]));
    const wanted = [...new Set([...sought, ...charted])]
      .filter((one) => places.has(one))
      .slice(0, limit);
    if (!this.#hasOwnSample || charted.length === 0) {
      const include = members.length > limit ? (sought[0] ?? "") : "";
      const shared = await this.#api.group(view, version, id, limit, include);
      this.#hasOwnSample = !wanted.every((one) => shared.shown.includes(one));
      if (!this.#hasOwnSample) return shared;
    }
    const keep = wanted.flatMap((one) => places.get(one) ?? []);
    return this.#api.group(view, version, id, limit, "", keep);
  }
}

/** @param {unknown} error */
function nullIfDeleted(error) {
  if (isRefusal(error, NOT_FOUND) && error.code === "deleted") return null;
  throw error;
}
