import { Sizes } from "../model/sizes.js";
import { NOT_FOUND, isRefusal } from "./api.js";
import { Paced } from "./paced.js";
import { Stream } from "./stream.js";

/** @import { Api } from "./api.js" */
/** @import { Cluster, Range, Result, Settings, Skipped, StreamMessage } from "./types.js" */
/** @import { View } from "./types.js" */
/** @import { Scene } from "../model/status.js" */

/** A notice outlasts its cause by this long, so that it can be read and does not blink. */
const NOTICE_MS = 30_000;
/** Searchers work on earlier graphs, so after any break this many results lack their help. */
const UNHELPED_STEPS = 3;
/** How many of the list views that were on show before keep their buttons. */
const EARLIER_LISTS = 3;
const BACKFILL_PAUSE_MS = 5000;
const RANGE_PAUSE_MS = 3000;

/** One view as it is now, and how much of its past can be browsed. */
export class Live {
  /** @type {Scene} */
  scene = { sizes: new Sizes() };
  /** @type {Range | undefined} */
  range;
  /** It is a list view that this page has been shown, and may no longer read. */
  isWithdrawn = false;
  /** The log has lost versions since the last result came, and may now have another for its own. */
  isResultInDoubt = false;
  #api;
  #cluster;
  #changed;
  #rewound;
  #stream;
  #backfill = new Paced(() => this.#loadSizes(), BACKFILL_PAUSE_MS);
  #ranging = new Paced(() => this.#loadRange(), RANGE_PAUSE_MS);
  #sizesHaveGap = true;
  /** @type {{skip: Skipped, at?: number}[]} Each with when it first stood beside a result. */
  #skips = [];
  /** How many results in a row have lacked a graph, and how many only the searchers. */
  #lacking = { graph: 0, searchers: 0 };
  #arrivedAt = -Infinity;
  #after;
  #resettledAt = -Infinity;
  /** @type {string | undefined} It changes whenever the log may have lost versions. */
  #log;
  #isList;

  /**
   * @param {Api} api
   * @param {Cluster} cluster Its settings are kept current.
   * @param {string} view
   * @param {number} after The `outageAfter` of the view that was on show before, or 0.
   * @param {() => void} changed
   * @param {() => void} rewound Told when history that was read may no longer be in the log.
   */
  constructor(api, cluster, view, after, changed, rewound) {
    this.#after = after;
    this.view = view;
    this.#api = api;
    this.#cluster = cluster;
    this.#changed = changed;
    this.#rewound = rewound;
    this.#isList = cluster.views.some(({ name, id }) => id && name === view);
    this.#stream = new Stream(cluster, view, (message) => this.#take(message), after);
    this.#ranging.now();
  }

  /** In an outage, where another view's stream must start so as to announce all that is skipped. */
  get outageAfter() {
    const { result, stale } = this.scene;
    if (!result) return this.#after;
    return stale ? result.version - result.step : 0;
  }

  close() {
    this.#stream.close();
    this.#backfill.stop();
    this.#ranging.stop();
  }

  /** @param {StreamMessage} message */
  #take(message) {
    const { scene } = this;
    const now = performance.now();
    if (message.type === "result") {
      scene.joined = !scene.result;
      this.#noteHelp(message, now);
      scene.result = { ...message, view: this.view };
      this.isResultInDoubt = false;
      this.#reach(message.version);
      scene.stale = undefined;
      scene.sizes.advance(message);
      this.#skips = this.#skips
        .map(({ skip, at = now }) => ({ skip, at }))
        .filter(({ at }) => now - at <= NOTICE_MS);
      if (this.#sizesHaveGap) this.#backfill.soon();
    } else if (message.type === "graph") {
      scene.graph = message;
    } else if (message.type === "skipped") {
      const last = this.#skips.at(-1)?.skip;
      const goesOn =
        last?.reason === message.reason && last.to + this.#cluster.step === message.from;
      if (goesOn) this.#skips.pop();
      this.#skips.push({ skip: goesOn ? { ...message, from: last.from } : message });
      this.#sizesHaveGap = true;
    } else if (message.type === "stale") {
      scene.stale = message;
    } else if (message.type === "settings") {
      this.#adopt(message, now);
    } else {
      this.#rewind();
    }
    scene.skips = this.#skips.map(({ skip }) => skip);
    scene.resettled = now - this.#resettledAt <= NOTICE_MS;
    this.#changed();
  }

  /** @param {number} version Just brought by the stream, and so perhaps newer than the range. */
  #reach(version) {
    if (this.range?.last && version > this.range.last)
      this.range = { ...this.range, last: version };
  }

  #rewind() {
    this.isResultInDoubt = true;
    this.scene.sizes = new Sizes();
    this.#sizesHaveGap = true;
    this.#ranging.now();
    this.#rewound();
  }

  /**
   * Blames a part only for what outlasts a recovery, whose results come in a burst. Searchers that
   * have no graph to work on are not to blame for their silence.
   * @param {Result} result The next one.
   * @param {number} now
   */
  #noteHelp({ step, searchers, unaided }, now) {
    const { scene } = this;
    const last = scene.result;
    const hasGraph = scene.graph?.version === last?.version && scene.graph?.edges !== undefined;
    const lacksGraph = unaided || (searchers === 0 && last?.graph_pending && !hasGraph);
    const before = scene.stale ? { graph: 0, searchers: 0 } : this.#lacking;
    const counts = Number(now - this.#arrivedAt > (step * 1000) / 2);
    this.#arrivedAt = now;
    this.#lacking = {
      graph: lacksGraph ? before.graph + counts : 0,
      searchers: searchers === 0 && !lacksGraph ? before.searchers + counts : 0,
    };
    scene.graphless = this.#lacking.graph > UNHELPED_STEPS;
    scene.unsearched = this.#lacking.searchers > UNHELPED_STEPS;
  }

  /**
   * @param {Settings} settings
   * @param {number} now
   */
  #adopt({ window, views, log }, now) {
    // A publisher that has started again cannot know what this page has seen.
    if (log && this.#log && log !== this.#log) this.#rewind();
    this.#log = log || this.#log;
    const isOwn = (/** @type {View} */ { name }) => name === this.view;
    const [before, own] = [this.#cluster.views.find(isOwn), views.find(isOwn)];
    this.#isList ||= !!own?.id;
    // Of the list views, a stream tells only of its own.
    const lists = this.#cluster.views.filter(
      (view) => view.id && (view === before || view.id !== own?.id),
    );
    const isNewList = own?.id && !before;
    const shown = isNewList
      ? [...lists.slice(-EARLIER_LISTS), own]
      : lists.flatMap((view) => (view !== before ? [view] : own?.id ? [own] : []));
    const isSame = JSON.stringify([this.#cluster.window, before]) === JSON.stringify([window, own]);
    if (!isSame && !isNewList) this.#resettledAt = now;
    Object.assign(this.#cluster, { window, views: [...views.filter(({ id }) => !id), ...shown] });
  }

  async #loadSizes() {
    const { result, sizes } = this.scene;
    if (!result || !this.#sizesHaveGap) return;
    this.#sizesHaveGap = false;
    try {
      sizes.fill(await this.#api.sizes(this.view, result.version));
      this.#changed();
    } catch {
      this.#sizesHaveGap = true; // The next result tries again.
    }
  }

  /** A WebSocket does not say why it was refused, so this is also how the page learns that. */
  async #loadRange() {
    this.#ranging.soon();
    try {
      const before = this.scene.result;
      this.range = await this.#api.range(this.view);
      if (this.scene.result && this.scene.result !== before) this.#reach(this.scene.result.version);
      this.scene.problem = undefined;
      const mayResume = this.scene.stale && !this.isResultInDoubt;
      if (mayResume && this.#stream.resumes(this.range)) this.scene.stale = undefined;
    } catch (error) {
      if (!isRefusal(error, NOT_FOUND)) return;
      this.range = undefined;
      this.isWithdrawn ||= this.#isList;
      this.scene.problem = `This cluster has no view “${this.view}”. Choose one above.`;
    }
    this.#changed();
  }
}
