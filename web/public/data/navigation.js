import { formatPlace, parsePlace } from "../model/place.js";
import { Sizes } from "../model/sizes.js";
import { isOffLive } from "../model/status.js";
import { writeAddress } from "./address.js";
import { EventLog } from "./event-log.js";
import { Live } from "./live.js";
import { Past } from "./past.js";

/** @import { Place } from "../model/place.js" */
/** @import { Scene } from "../model/status.js" */
/** @import { Api } from "./api.js" */
/** @import { Side } from "./past.js" */
/** @import { Cluster } from "./types.js" */

/** Browsers refuse a page that rewrites its address many times a second. */
const ADDRESS_DELAY_MS = 300;

/**
 * Keeps the user's place, the page's address and the sources of data in step. Its mode says what
 * is on show:
 * - "live": the stream.
 * - "newest": the user has asked for live, but there is no live feed, so the newest version is
 *   shown as history. The stream takes over as soon as it can.
 * - "past": the version that the user chose.
 * - "bad link": nothing, as the address cannot be understood.
 */
export class Navigation {
  /** @type {"live" | "newest" | "past" | "bad link"} */
  #mode = "live";
  #api;
  #cluster;
  #changed;
  /** It runs during history too, so that coming back is instant and alerts go on. */
  live;
  /** @type {Past | undefined} In the mode "past", and in "newest" if the stream lacks it. */
  #past;
  /** How often the log has lost versions, in whichever view that was seen. */
  rewinds = 0;
  #linkProblem = "";
  /** @type {number | undefined} */
  #group;
  /** @type {number | undefined} That group's first version, once it is known. */
  #since;
  /** @type {string | undefined} */
  #book;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #addressTimer;
  #isClosed = false;

  /**
   * @param {Api} api
   * @param {Cluster} cluster
   * @param {() => void} changed Not called before this returns.
   */
  constructor(api, cluster, changed) {
    this.#api = api;
    this.#cluster = cluster;
    this.#changed = () => {};
    const { view } = parsePlace(location.search, cluster);
    this.live = this.#listen(view);
    this.events = this.#newEvents();
    this.#followAddress();
    this.#changed = changed;
    onpopstate = () => this.#followAddress();
  }

  close() {
    this.#isClosed = true;
    onpopstate = null;
    this.#changed = () => {};
    this.live.close();
    this.events.close();
    this.#past?.close();
    clearTimeout(this.#addressTimer);
  }

  /** @returns {Scene} */
  get scene() {
    const { result, sizes, stale, problem } = this.live.scene;
    const refusal = this.#mode === "bad link" ? this.#linkProblem : problem;
    if (refusal) return { sizes: new Sizes(), problem: refusal };
    if (this.#mode !== "newest") return (this.#past ?? this.live).scene;
    const newest = this.#past?.scene ?? { history: true, result, sizes };
    return { ...newest, offLive: stale?.reason ?? "old quotes" };
  }

  /** @returns {Place} */
  get place() {
    const at = this.#mode === "past" ? this.#past?.version : undefined;
    return { view: this.live.view, at, group: this.#group, since: this.#since, book: this.#book };
  }

  /**
   * A move that the browser's Back button undoes.
   * @param {Partial<Place>} change
   * @param {Side} [side] Where to look if the version has no result.
   * @param {Scene} [meanwhile]
   */
  go(change, side, meanwhile) {
    // The editor goes to its view once that is saved, which may be after a sign-out.
    if (this.#isClosed) return;
    const [from, to] = [this.place, { ...this.place, ...change }];
    if (this.#mode !== "bad link") {
      if (formatPlace(from) === formatPlace({ ...to, since: to.since ?? from.since })) return;
      writeAddress("replaceState", from, this.#cluster);
    }
    writeAddress("pushState", to, this.#cluster);
    this.#enter(to, side, meanwhile);
  }

  /**
   * A move that leaves no way back.
   * @param {Place} place
   */
  replace(place) {
    writeAddress("replaceState", place, this.#cluster);
    this.#enter(place);
  }

  /**
   * @param {number | undefined} group
   * @param {number} [since] Without it, the group is whichever is first seen with that id.
   */
  open(group, since) {
    [this.#group, this.#since] = [group, since];
    this.#moved();
  }

  /** @param {number} steps Negative for back. Empty stretches, such as nights, are jumped. */
  step(steps) {
    const from = this.#past?.version ?? this.live.scene.result?.version;
    if (from === undefined || (steps > 0 && this.#mode !== "past")) return;
    const at = Math.max(0, from + steps * this.#cluster.step);
    const side = steps > 0 ? "later" : "earlier";
    const { step } = this.#cluster;
    const begun = this.#past?.walking;
    if (this.#mode === "past") this.#seek(at, side, this.scene);
    else this.go({ at }, side, this.scene);
    if (begun) this.#past?.walk({ ...begun, count: begun.count + steps });
    else if (Math.abs(steps) > 1) this.#past?.walk({ from, count: steps, step });
    this.#moved();
  }

  #followAddress() {
    const { problem, ...place } = parsePlace(location.search, this.#cluster);
    this.#enter(problem ? { view: place.view } : place);
    if (!problem) return;
    this.#leavePast("bad link");
    this.#linkProblem = problem;
    this.#moved();
  }

  /**
   * @param {Place} place
   * @param {Side} [side]
   * @param {Scene} [meanwhile]
   */
  #enter({ view, at, group, since, book }, side, meanwhile) {
    this.#book = book;
    if (at === undefined || view !== this.live.view) this.#leavePast("live");
    if (view !== this.live.view) {
      this.live.close();
      this.live = this.#listen(view, this.live.outageAfter);
      this.#renewEvents();
    }
    if (at !== undefined) {
      this.#mode = "past";
      if (at !== this.#past?.version) this.#seek(at, side, meanwhile);
    }
    this.#followLive();
    this.open(group, since);
  }

  /** Moves between the modes "live" and "newest", and keeps the second at the newest version. */
  #followLive() {
    if (this.#mode !== "live" && this.#mode !== "newest") return;
    const { stale } = this.live.scene;
    const result = this.live.isResultInDoubt ? undefined : this.live.scene.result;
    const last = this.live.range?.last ?? 0;
    if (!isOffLive(this.live.scene) || (!result && !last)) return this.#leavePast("live");
    if (result && (!stale || result.version === last || !last)) return this.#leavePast("newest");
    this.#mode = "newest";
    if (last !== this.#past?.version) this.#seek(last, undefined, this.#past?.scene);
  }

  /** @param {"live" | "newest" | "bad link"} mode */
  #leavePast(mode) {
    this.#past?.close();
    this.#past = undefined;
    this.#mode = mode;
  }

  /**
   * @param {number} at Any time. The version is the last that had closed by then.
   * @param {Side} side
   * @param {Scene} [meanwhile]
   */
  #seek(at, side, meanwhile) {
    this.#past ??= new Past(this.#api, this.live.view, () => this.#moved());
    const beyond = at % this.#cluster.step;
    this.#past.seek(at - beyond, side, meanwhile, beyond > 0 ? at : undefined);
  }

  /** @param {string} view */
  #listen(view, after = 0) {
    const changed = () => {
      this.#followLive();
      this.#changed();
    };
    return new Live(this.#api, this.#cluster, view, after, changed, () => {
      this.rewinds += 1;
      this.#renewEvents();
      this.#past?.seek(this.#past.version, undefined);
    });
  }

  #renewEvents() {
    this.events.close();
    this.events = this.#newEvents();
  }

  #newEvents() {
    return new EventLog(this.#api, this.live.view, this.#cluster.step, () => this.#changed());
  }

  #moved() {
    clearTimeout(this.#addressTimer);
    if (this.#mode !== "bad link") {
      const rewrite = () => writeAddress("replaceState", this.place, this.#cluster);
      this.#addressTimer = setTimeout(rewrite, ADDRESS_DELAY_MS);
    }
    this.#changed();
  }
}
