import { formatPlace, parsePlace } from "../model/place.js";
import { EventLog } from "./event-log.js";
import { Live } from "./live.js";
import { Past } from "./past.js";

/** @import { Place } from "../model/place.js" */
/** @import { Api } from "./api.js" */
/** @import { Cluster } from "./types.js" */

/** Browsers refuse a page that rewrites its address many times a second. */
const ADDRESS_DELAY_MS = 300;

/** Keeps the user's place, the page's address and the sources of data in step. */
export class Navigation {
  #api;
  #cluster;
  #changed;
  /** It runs during history too, so that coming back is instant. */
  #live;
  /** @type {Past | undefined} */
  #past;
  #group;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #addressTimer;

  /**
   * @param {Api} api
   * @param {Cluster} cluster
   * @param {() => void} changed Not called before this returns.
   */
  constructor(api, cluster, changed) {
    this.#api = api;
    this.#cluster = cluster;
    this.#changed = changed;
    const { view, at, group } = this.#addressed();
    this.#group = group;
    this.#live = new Live(api, cluster, view, changed);
    this.events = new EventLog(api, view, cluster.step, changed);
    if (at !== undefined) this.#seek(at, "earlier");
    addEventListener("popstate", () => this.#enter(this.#addressed()));
  }

  get scene() {
    return (this.#past ?? this.#live).scene;
  }

  /** @returns {Place} */
  get place() {
    return { view: this.#live.view, at: this.#past?.version, group: this.#group };
  }

  /**
   * A move that the browser's Back button undoes.
   * @param {Partial<Place>} change
   */
  go(change) {
    const [from, to] = [this.place, { ...this.place, ...change }];
    if (formatPlace(from) === formatPlace(to)) return;
    history.replaceState(null, "", formatPlace(from));
    history.pushState(null, "", formatPlace(to));
    this.#enter(to);
  }

  /** @param {number | undefined} group */
  open(group) {
    this.#group = group;
    this.#moved();
  }

  /** @param {number} steps Negative for back. Empty stretches, such as nights, are jumped. */
  step(steps) {
    const { result, stale } = this.#live.scene;
    const from = this.#past?.version ?? result?.version ?? stale?.last_version;
    if (!from || (steps > 0 && !this.#past)) return;
    const at = Math.max(0, from + steps * this.#cluster.step);
    if (this.#past) this.#seek(at, steps > 0 ? "later" : "earlier");
    else this.go({ at });
  }

  #addressed() {
    const views = this.#cluster.views.map(({ name }) => name);
    return parsePlace(location.search, views);
  }

  /** @param {Place} place */
  #enter({ view, at, group }) {
    if (at === undefined || view !== this.#live.view) {
      this.#past?.close();
      this.#past = undefined;
    }
    if (view !== this.#live.view) {
      this.#live.close();
      this.#live = new Live(this.#api, this.#cluster, view, this.#changed);
      this.events = new EventLog(this.#api, view, this.#cluster.step, this.#changed);
    }
    if (at !== undefined && at !== this.#past?.version) this.#seek(at, "earlier");
    this.open(group);
  }

  /**
   * @param {number} version
   * @param {"earlier" | "later"} side
   */
  #seek(version, side) {
    this.#past ??= new Past(this.#api, this.#live.view, this.#live.scene, () => this.#moved());
    this.#past.seek(version, side);
  }

  #moved() {
    clearTimeout(this.#addressTimer);
    this.#addressTimer = setTimeout(() => {
      history.replaceState(null, "", formatPlace(this.place));
    }, ADDRESS_DELAY_MS);
    this.#changed();
  }
}
