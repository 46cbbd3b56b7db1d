import { MAX_ALERTS } from "../data/risk-watch.js";
import { counted, moment } from "../model/format.js";
import { labelOf } from "../model/list-views.js";
import { notify } from "./desktop.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { store, stored } from "./storage.js";

/** @import { RuleAlert } from "../data/risk-api.js" */
/** @import { Host } from "./risk-desk.js" */

/** Of those that come together, only the newest go to the desktop. */
const MAX_ON_DESKTOP = 5;

/** The alerts of the user's rules. The browser keeps only the id of the newest that was seen. */
export class Inbox {
  #dialog = /** @type {HTMLDialogElement} */ (byId("inbox"));
  #button = byId("show-inbox");
  /** @type {RuleAlert[] | undefined} */
  #alerts;
  /** @type {Record<string, number>} The newest id that was seen, by its key in the storage. */
  #seen = {};
  #host;

  /** @param {Host} host */
  constructor(host) {
    this.#host = host;
    this.#button.onclick = () => {
      this.#list();
      this.#dialog.showModal();
      host.source().watch.renew();
    };
    this.#dialog.onclose = () => {
      if (this.#unread.length === 0) return;
      this.#seen[this.#key] = this.#unread[0].id;
      store(this.#key, String(this.#seen[this.#key]));
      this.show();
    };
  }

  show() {
    const { alerts, problem } = this.#host.source().watch;
    const before = this.#alerts;
    this.#alerts = alerts;
    if (alerts !== before && this.#dialog.open) this.#list();
    if (alerts !== before && before) this.#notify(before[0]?.id ?? 0);
    const count = this.#unread.length;
    const badge = count === MAX_ALERTS ? `${count}+` : count || (problem && "?");
    setText(part(this.#button, "badge"), String(badge));
    const newest = alerts?.length === MAX_ALERTS ? "The newest " : "";
    setTexts(this.#dialog, {
      summary: alerts ? `${newest}${counted(alerts.length, "alert")}.` : "",
      error: problem && `Newer alerts cannot be read: ${problem}.`,
    });
  }

  get #key() {
    const { id, user = "" } = this.#host.source().cluster;
    return `comove-inbox ${id} ${user}`;
  }

  get #unread() {
    const seen = Math.max(this.#seen[this.#key] ?? 0, Number(stored(this.#key)) || 0);
    return (this.#alerts ?? []).filter(({ id }) => id > seen);
  }

  /** @param {RuleAlert} alert */
  #origin({ rule, view, other_groups: others = [] }) {
    const also = others.length > 0 ? `, also #${others.join(", #")}` : "";
    return `Rule ${rule}, in the view ${labelOf(view, this.#host.source().cluster)}${also}`;
  }

  #list() {
    const unread = new Set(this.#unread);
    reconcile(
      part(this.#dialog, "entries"),
      this.#alerts ?? [],
      ({ id }) => id,
      (item, alert) => {
        const time = moment(alert.version, Date.now() / 1000);
        setTexts(item, { time, text: alert.text, origin: this.#origin(alert) });
        setAttributes(item, { "data-unread": unread.has(alert), "data-kind": alert.kind });
        item.onclick = () => this.#visit(alert);
      },
    );
  }

  /** @param {number} after */
  #notify(after) {
    if (!this.#host.source().desktop) return;
    for (const alert of this.#unread.filter(({ id }) => id > after).slice(0, MAX_ON_DESKTOP)) {
      const options = { body: this.#origin(alert), tag: String(alert.id) };
      notify(alert, options, () => this.#visit(alert));
    }
  }

  /** @param {RuleAlert} alert */
  #visit({ id, view, version, group }) {
    this.#dialog.close();
    // A notification may outlast a restore that has lost its alert.
    const isKept = this.#alerts?.some((alert) => alert.id === id);
    if (group !== undefined && isKept) this.#host.visit({ view, at: version, group });
  }
}
