import { Study } from "../data/study.js";
import { clock, counted, duration, moment, signed, whole } from "../model/format.js";
import { byId, part, setAttributes, setText, setTexts } from "./dom.js";
import { HeatMap } from "./heat-map.js";
import { MemberList } from "./member-list.js";
import { PathsChart } from "./paths-chart.js";

/** @import { Api } from "../data/api.js" */
/** @import { Findings } from "../data/study.js" */
/** @import { Scene } from "../model/status.js" */
/** @import { Context } from "./context.js" */

/** The open group. Everything in it is of one version, which its heading gives. */
export class GroupPanel {
  #root = byId("group");
  #limit = /** @type {HTMLSelectElement} */ (byId("chart-limit"));
  #steps = /** @type {HTMLSelectElement} */ (byId("turnover-steps"));
  #paths = new PathsChart((symbol) => this.#point(symbol));
  #members = new MemberList((symbol) => this.#point(symbol));
  #heat = new HeatMap();
  #study;
  /** @type {{findings?: Findings, context?: Context}} */
  #drawn = {};
  #pointed = "";

  /**
   * @param {Api} api
   * @param {number} step
   * @param {() => void} changed
   */
  constructor(api, step, changed) {
    this.#study = new Study(api, changed);
    this.#limit.onchange = this.#steps.onchange = changed;
    for (const option of this.#steps.options) {
      option.text = `last ${duration(Number(option.value) * step)}`;
    }
  }

  /**
   * @param {Scene} scene
   * @param {number | undefined} id
   * @param {Context} context
   */
  show({ result, history = false }, id, context) {
    const options = { limit: Number(this.#limit.value), steps: Number(this.#steps.value) };
    if (!document.hidden) this.#study.follow(result, id, history, options);
    this.#root.hidden = id === undefined;
    if (id === undefined) return;

    const { findings, problem } = this.#study;
    const listed = result?.groups.some((group) => group.id === id);
    let warning = problem && `Not updating: ${problem}.`;
    if (result && !listed) warning = findings ? "No longer listed." : "Not listed in this version.";
    setTexts(this.#root, {
      title: `Group #${findings?.group.id ?? id}`,
      summary: findings ? summary(findings) : "",
      "as-of": findings ? `as of ${clock(findings.result.version)}` : "",
      warning,
    });
    setAttributes(this.#root, { "data-empty": !findings, "data-old": warning !== "" });
    if (findings && (findings !== this.#drawn.findings || context !== this.#drawn.context)) {
      this.#drawn = { findings, context };
      this.#draw(findings, context);
    }
  }

  /**
   * @param {Findings} findings
   * @param {Context} context
   */
  #draw(findings, context) {
    const { result, group, detail } = findings;
    const [charted, size] = [detail.shown.length, group.members.length];
    setText(byId("charted"), charted < size ? `a sample of ${charted} of ${whole(size)}` : "");
    this.#paths.show(detail, context.directory);
    this.#heat.show(detail, result.threshold, context.directory);
    this.#members.show(findings, context);
    showTurnover(findings);
    this.#point(this.#pointed);
  }

  /** @param {string} symbol */
  #point(symbol) {
    const { findings, context } = this.#drawn;
    const found = context && findings?.group.members.includes(context.symbol) ? context.symbol : "";
    this.#pointed = symbol;
    this.#paths.highlight(symbol || found);
  }
}

/** @param {Findings} findings */
function summary({ group }) {
  return [
    counted(group.members.length, "member"),
    `corr. ${group.mean_correlation.toFixed(2)}`,
    `${signed(group.return_bp)} bp`,
  ].join("  ·  ");
}

/** @param {Findings} findings */
function showTurnover({ turnover, compared, result, group }) {
  const root = byId("turnover");
  const then = moment(compared, result.version);
  const against = `Against ${then}${compared === group.since ? ", when it appeared" : ""}`;
  setText(part(root, "compared"), turnover ? against : `It was not listed at ${then}.`);
  for (const kind of /** @type {const} */ (["joined", "left"])) {
    const symbols = turnover?.[kind] ?? [];
    setTexts(part(root, kind), {
      count: turnover ? whole(symbols.length) : "–",
      symbols: symbols.join(" "),
    });
  }
}
