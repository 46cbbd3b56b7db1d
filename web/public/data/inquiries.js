// What the page keeps asking about the results that it has. None of it depends on positions: the
// followers are read with or without a book, so that asking does not show that there is one.

import { circlesOf } from "../model/circles.js";
import { RECENT_STEPS, heirOf, ofEachCrowd, recentRises } from "../model/crowds.js";
import { startOfDay } from "../model/format.js";
import { followersRemark, isOffLive } from "../model/status.js";
import { Inquiry } from "./inquiry.js";

/** @import { Picture } from "../model/circles.js" */
/** @import { Scene } from "../model/status.js" */
/** @import { Api } from "./api.js" */
/** @import { Gains, GainsAsked, Ranking, RankingAsked } from "./risk-api.js" */
/** @import { Company, Spells } from "./types.js" */
/** @import { Cluster, Followers, GroupEvent, Related, Result, Subject } from "./types.js" */

/** @typedef {GroupEvent & {view: string, members: string[]}} Rise */

const PAUSE_MS = 3000;
const CROWDS_PAUSE_MS = 2000;
const RELATED_LIMIT = 40;
const RANKED_BOOKS = 50;

export class Inquiries {
  /** @type {Inquiry<Subject, Related>} */
  related;
  /** @type {Inquiry<RankingAsked, Ranking>} Of the books that the cluster keeps. */
  ranking;
  /** @type {Inquiry<GainsAsked, Gains>} Of the open book. */
  book;
  /** @type {Inquiry<Company, Spells>} */
  lastSpell;
  /** @type {Inquiry<number | undefined, {members: string[]}[]>} Of a list view's definition. */
  preview;
  /** @type {Inquiry<null, Followers[]>} Alerts need these also while history is on show. */
  #liveFollowers;
  /** @type {Inquiry<null, Followers[]>} */
  #pastFollowers;
  /** @type {Inquiry<string[], Rise[]>} The given views' recent events. */
  #crowds;
  /** @type {Result | undefined} The newest result, if there is a live feed. */
  #live;
  /** @type {Result | undefined} The live result whose followers are wanted. */
  #shared;
  #cluster;

  /**
   * @param {Api} api
   * @param {Cluster} cluster
   * @param {() => void} changed
   */
  constructor(api, cluster, changed) {
    this.#cluster = cluster;
    this.#liveFollowers = new Inquiry(
      ({ view, version }) => {
        const last = this.#liveFollowers.outcome;
        const base = last?.answer && { version: last.result.version, groups: last.answer };
        return api.followers(view, version, base);
      },
      PAUSE_MS,
      changed,
    );
    this.#pastFollowers = new Inquiry(
      ({ view, version }) => api.followers(view, version),
      PAUSE_MS,
      changed,
    );
    this.related = new Inquiry(
      ({ view, version }, subject) => api.related(view, version, subject, RELATED_LIMIT),
      PAUSE_MS,
      changed,
    );
    this.ranking = new Inquiry(
      (result, asked) => readRanking(api, result, asked),
      PAUSE_MS,
      changed,
    );
    this.book = new Inquiry((result, asked) => readGains(api, result, asked), PAUSE_MS, changed);
    this.lastSpell = new Inquiry(
      ({ view }, company) => api.lastSpell(view, company),
      PAUSE_MS,
      changed,
    );
    this.preview = new Inquiry(({ view }) => api.preview(view), PAUSE_MS, changed);
    this.#crowds = new Inquiry(
      async (result, views) => {
        const before = this.#crowds.outcome?.answer ?? [];
        return (
          await Promise.all(views.map((view) => readRises(api, view, result, before)))
        ).flat();
      },
      CROWDS_PAUSE_MS,
      changed,
    );
  }

  close() {
    const all = [
      this.related,
      this.ranking,
      this.book,
      this.lastSpell,
      this.preview,
      this.#liveFollowers,
      this.#pastFollowers,
      this.#crowds,
    ];
    for (const inquiry of all) inquiry.close();
  }

  /**
   * @param {Scene} live
   * @param {Scene} shown
   */
  follow(live, { result, history, pending }) {
    this.#live = isOffLive(live) ? undefined : live.result;
    if (!this.#shared || !this.#live || isShared(this.#live, this.#shared))
      this.#shared = this.#live;
    this.#liveFollowers.follow(this.#shared, false, null);
    this.#pastFollowers.follow(history && pending === undefined ? result : undefined, true, null);
    const emerging = this.#cluster.views
      .filter(({ emerging, id, name }) => emerging && (!id || name === this.#live?.view))
      .map(({ name }) => name);
    const looksForCrowds = emerging.length > 0 && !live.stale && !document.hidden;
    this.#crowds.follow(looksForCrowds ? this.#live : undefined, false, emerging);
  }

  /** The last time that each crowd of an emerging view formed or grew, if that was recent. */
  get crowds() {
    const rises = ofEachCrowd(recentRises(this.#crowds.outcome?.answer ?? [], this.#live));
    return rises.map((event) => ({ ...event, age: (this.#live?.version ?? 0) - event.version }));
  }

  /** The newest live result with the last followers that were read, as alerts must not wait. */
  get newest() {
    const [result, followers] = [this.#live, this.#liveFollowers.outcome?.answer];
    return result && { result, circles: circlesOf(result.groups, followers) };
  }

  /**
   * Groups come and go, so totals are right only if members and followers are of one version.
   * @param {Scene} shown
   * @returns {Picture | undefined}
   */
  picture({ result, history }) {
    const followers = history ? this.#pastFollowers : this.#liveFollowers;
    const { outcome } = followers;
    if (!result) return undefined;
    const { version, groups } = outcome?.answer ? outcome.result : result;
    return {
      version,
      circles: circlesOf(groups, outcome?.answer),
      remark: followersRemark(followers),
    };
  }
}

/** @type {(api: Api, result: Result, asked: GainsAsked) => Promise<Gains>} */
const readGains = (api, { view, version }, { isPast, ...asked }) =>
  // Publishers keep the newest gains at hand, and read the log for any others.
  api.risk.gains({ ...asked, view, ...(isPast && { to: version }) });

/**
 * With each book's gain that day, as far as that can be read.
 * @param {Api} api
 * @param {Result} result
 * @param {RankingAsked} asked
 * @returns {Promise<Ranking>}
 */
async function readRanking(api, result, asked) {
  const { view, version } = result;
  const ranking = await api.risk.ranking(view, version, asked, RANKED_BOOKS);
  if (ranking.books.length === 0) return ranking;
  const book = ranking.books.map(({ id }) => id);
  const day = { book, names: 0, from: startOfDay(version), isPast: asked.positions === "then" };
  const gains = await readGains(api, result, day).catch(() => undefined);
  return { ...ranking, gains };
}

/**
 * A view's recent events. Several may be of one crowd, which their small samples need not show. So
 * each then gets its group's members, and those of any group that this is seen to become.
 * @param {Api} api
 * @param {string} view
 * @param {Result} result The newest of any view.
 * @param {Rise[]} before What the last call gave.
 * @returns {Promise<Rise[]>}
 */
async function readRises(api, view, { version, step }, before) {
  const { events } = await api.events(view, version - RECENT_STEPS * step, version);
  if (events.length < 2) return events.map((event) => ({ ...event, view, members: event.sample }));
  const groupsAt = async (/** @type {number} */ at) =>
    (await api.result(view, at, "earlier")).result?.groups ?? [];
  const groups = await groupsAt(version);
  const complete = async (/** @type {GroupEvent} */ event) => {
    const { id, listed_at, size, sample } = event;
    const last = before.find((one) => one.view === view && one.id === id && one.size === size);
    const known =
      last && last.members.length >= size
        ? last.members
        : ((await groupsAt(listed_at)).find((group) => group.id === id)?.members ?? sample);
    const members = [...new Set(known.concat(heirOf(known, groups)?.members ?? []))];
    return { ...event, view, members };
  };
  return Promise.all(events.map(complete));
}

/**
 * All screens ask for the followers of the same few versions, so that a publisher works out and
 * keeps only those. A screen that has missed such a version takes the one that it has.
 * @param {Result} result
 * @param {Result} last The one that was taken before.
 */
function isShared({ view, version, step }, last) {
  const period = step * Math.ceil(PAUSE_MS / 1000 / step);
  return view !== last.view || version % period === 0 || version - last.version > period;
}
