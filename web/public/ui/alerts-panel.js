import { Alerts, byGravity, updated } from "../model/alerts.js";
import { clock, counted } from "../model/format.js";
import { mayNotify, notify } from "./desktop.js";
import { byId, part, reconcile, setText, setTexts } from "./dom.js";

/** @import { Result } from "../data/types.js" */
/** @import { Circle } from "../model/circles.js" */
/** @import { Alert, Interests } from "../model/alerts.js" */

/** @typedef {{share: number | null, desktop: boolean}} Preferences */

/** Beyond this many, the least grave are dropped. */
const MAX_KEPT = 500;
/** Of those that one result raises, only the gravest go to the desktop. */
const MAX_ON_DESKTOP = 5;

/** Raises alerts, which stay until they are dismissed, and has the dialog that sets them up. */
export class AlertsPanel {
  #root = byId("alerts");
  #dialog = /** @type {HTMLDialogElement} */ (byId("preferences"));
  #share = /** @type {HTMLInputElement} */ (byId("alert-share"));
  #desktop = /** @type {HTMLInputElement} */ (byId("alert-desktop"));
  /** @type {Map<string, Alerts>} By view, so that a cause is no news on coming back to it. */
  #alerts = new Map();
  /** @type {Interests["books"] | undefined} Those that the figures on show are of. */
  #books;
  /** @type {Preferences} As last entered, since a share that is half typed would alert too. */
  preferences;
  /** @type {Alert[]} The gravest first. */
  #shown = [];
  #visit;

  /**
   * @param {Preferences} preferences
   * @param {(change: Partial<Preferences>) => void} changed
   * @param {(alert: Alert) => void} visit
   * @param {(text: string) => void} tell
   */
  constructor({ share, desktop }, changed, visit, tell) {
    const change = (/** @type {Partial<Preferences>} */ some) => {
      this.preferences = { ...this.preferences, ...some };
      changed(some);
    };
    this.preferences = { share, desktop };
    this.#visit = visit;
    this.#showLimit();
    this.#desktop.checked = desktop;
    byId("show-preferences").onclick = () => this.#dialog.showModal();
    byId("dismiss-all").onclick = () => this.#show([]);
    this.#root.onpointerleave = () => this.#show(this.#shown.toSorted(byGravity));
    this.#share.onchange = () => {
      const { value, valueAsNumber } = this.#share;
      const isValid = this.#share.validity.valid;
      if (isValid) change({ share: value === "" ? null : valueAsNumber / 100 });
      else this.#showLimit();
      const stays = this.#share.value ? `It stays at ${this.#share.value}%.` : "None is set.";
      const refusal = isValid ? "" : `A limit is from 0 to 100%. ${stays}`;
      setText(part(this.#dialog, "error"), refusal);
      // Esc ends the typing and closes the dialog at once.
      if (refusal) tell(refusal);
    };
    this.#desktop.onchange = async () => {
      const refused = this.#desktop.checked && !(await mayNotify());
      if (refused) this.#desktop.checked = false;
      const why = "The browser does not let this page show desktop alerts. See its site settings.";
      setText(part(this.#dialog, "error"), refused ? why : "");
      change({ desktop: this.#desktop.checked });
    };
  }

  /** Forgets every alert, as they were of another cluster. */
  clear() {
    this.#alerts.clear();
    this.#show([]);
  }

  /** Those that alerts on show are of. */
  get views() {
    return this.#shown.map(({ view }) => view);
  }

  /** @param {string} view */
  forget(view) {
    this.#alerts.delete(view);
    this.#show(this.#shown.filter((alert) => alert.view !== view));
  }

  /** For when the zone of their times has changed. */
  redraw() {
    this.#show(this.#shown);
  }

  /** @param {Interests["books"]} books Figures of any others are past, in whichever view. */
  hold(books) {
    if (books === this.#books) return;
    this.#books = books;
    this.#show(this.#shown.map((alert) => updated(alert, undefined)));
  }

  #showLimit() {
    const { share } = this.preferences;
    this.#share.value = share === null ? "" : String(Number((100 * share).toPrecision(12)));
  }

  /**
   * @param {Result} result The newest live one.
   * @param {Circle[]} circles
   * @param {Omit<Interests, "share">} interests
   */
  follow(result, circles, interests) {
    const alerts = this.#alerts.get(result.view) ?? new Alerts();
    this.#alerts.set(result.view, alerts);
    const { share, desktop } = this.preferences;
    const shown = new Map(this.#shown.map((alert) => [alert.key, alert]));
    const raised = alerts
      .next(result, circles, { ...interests, share })
      .filter(({ key, completes }) => !completes || shown.has(key))
      .sort(byGravity);
    const current = this.#shown.map((alert) =>
      alert.view === result.view ? updated(alert, alerts.breaches.get(alert.key)) : alert,
    );
    if (raised.length === 0 && current.every((alert, at) => alert === this.#shown[at])) return;
    const keys = new Set(raised.map(({ key }) => key));
    const older = current.filter(({ key }) => !keys.has(key));
    this.#show(this.#steady([...raised, ...older].sort(byGravity).slice(0, MAX_KEPT)));
    const news = raised.filter(({ key, text, completes }) => {
      return !completes || shown.get(key)?.text !== text;
    });
    if (desktop) news.slice(0, MAX_ON_DESKTOP).forEach((alert) => this.#notify(alert));
  }

  /**
   * Under the pointer, new alerts go where they move no other: the list grows upwards until it is full.
   * @param {Alert[]} alerts
   */
  #steady(alerts) {
    if (!this.#root.matches(":hover")) return alerts;
    const list = part(this.#root, "list");
    const places = new Map(this.#shown.map(({ key }, place) => [key, place]));
    const newPlace = list.scrollHeight > list.clientHeight ? MAX_KEPT : -1;
    return alerts.sort((a, b) => (places.get(a.key) ?? newPlace) - (places.get(b.key) ?? newPlace));
  }

  /** @param {Alert[]} alerts */
  #show(alerts) {
    this.#shown = alerts;
    part(this.#root, "heading").hidden = alerts.length < 2;
    setText(part(this.#root, "count"), counted(alerts.length, "alert"));
    reconcile(
      part(this.#root, "list"),
      alerts,
      ({ key }) => key,
      (item, alert) => {
        setTexts(item, { time: clock(alert.version), text: alert.text, view: whereOf(alert) });
        part(item, "visit").onclick = () => this.#visit(alert);
        part(item, "dismiss").onclick = () => this.#show(alerts.filter((other) => other !== alert));
      },
    );
  }

  /** @param {Alert} alert */
  #notify(alert) {
    const body = `${clock(alert.version)}, ${whereOf(alert)}`;
    notify(alert, { body, tag: alert.key }, () => this.#visit(alert));
  }
}

/** @param {Alert} alert */
function whereOf({ view, lacksFollowers }) {
  return `in the view ${view}${lacksFollowers ? ", followers not counted" : ""}`;
}
