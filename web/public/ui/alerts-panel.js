import { Alerts } from "../model/alerts.js";
import { clock } from "../model/format.js";
import { byId, part, reconcile, setText, setTexts } from "./dom.js";

/** @import { Result } from "../data/types.js" */
/** @import { Circle } from "../model/circles.js" */
/** @import { Alert, Interests } from "../model/alerts.js" */

/** @typedef {{share: number | null, desktop: boolean, remembers: boolean}} Preferences */

const MAX_SHOWN = 5;

/** Raises alerts, which stay until they are dismissed, and has the dialog that sets them up. */
export class AlertsPanel {
  #dialog = /** @type {HTMLDialogElement} */ (byId("preferences"));
  #share = /** @type {HTMLInputElement} */ (byId("alert-share"));
  #desktop = /** @type {HTMLInputElement} */ (byId("alert-desktop"));
  #remembers = /** @type {HTMLInputElement} */ (byId("remember"));
  #alerts = new Alerts();
  /** @type {Result | undefined} */
  #last;
  /** @type {Alert[]} Newest first. */
  #shown = [];
  #visit;

  /**
   * @param {Preferences} preferences
   * @param {() => void} changed
   * @param {(alert: Alert) => void} visit
   */
  constructor({ share, desktop, remembers }, changed, visit) {
    this.#visit = visit;
    this.#share.value = share === null ? "" : String(Math.round(share * 1000) / 10);
    this.#desktop.checked = desktop;
    this.#remembers.checked = remembers;
    byId("show-preferences").onclick = () => this.#dialog.showModal();
    this.#share.onchange = this.#remembers.onchange = changed;
    this.#desktop.onchange = async () => {
      const refused = this.#desktop.checked && !(await mayNotify());
      if (refused) this.#desktop.checked = false;
      const why = "The browser does not let this page show desktop alerts. See its site settings.";
      setText(part(this.#dialog, "error"), refused ? why : "");
      changed();
    };
  }

  /** @returns {Preferences} */
  get preferences() {
    const isSet = this.#share.value !== "" && this.#share.validity.valid;
    return {
      share: isSet ? this.#share.valueAsNumber / 100 : null,
      desktop: this.#desktop.checked,
      remembers: this.#remembers.checked,
    };
  }

  /** Forgets every alert, as they were of another cluster. */
  clear() {
    this.#alerts = new Alerts();
    this.#show([]);
  }

  /**
   * @param {Result} result The newest live one.
   * @param {Circle[]} circles
   * @param {Omit<Interests, "share">} interests
   */
  follow(result, circles, interests) {
    if (result === this.#last) return;
    if (result.view !== this.#last?.view) this.#alerts = new Alerts();
    this.#last = result;
    const { share, desktop } = this.preferences;
    const raised = this.#alerts.next(result, circles, { ...interests, share });
    if (raised.length === 0) return;
    const older = this.#shown.filter(({ key }) => !raised.some((alert) => alert.key === key));
    this.#show([...raised, ...older]);
    if (desktop) raised.slice(0, MAX_SHOWN).forEach((alert) => this.#notify(alert));
  }

  /** @param {Alert[]} alerts */
  #show(alerts) {
    this.#shown = alerts;
    reconcile(
      byId("alerts"),
      alerts.slice(0, MAX_SHOWN),
      ({ key }) => key,
      (item, alert) => {
        setTexts(item, { time: clock(alert.version), text: alert.text });
        part(item, "visit").onclick = () => this.#visit(alert);
        part(item, "dismiss").onclick = () => this.#show(alerts.filter((other) => other !== alert));
      },
    );
  }

  /** @param {Alert} alert */
  #notify(alert) {
    const body = `${clock(alert.version)}, in the view ${alert.view}`;
    new Notification(alert.text, { body }).onclick = () => {
      window.focus();
      this.#visit(alert);
    };
  }
}

async function mayNotify() {
  return "Notification" in window && (await Notification.requestPermission()) === "granted";
}
