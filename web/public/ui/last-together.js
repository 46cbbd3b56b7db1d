import { moment } from "../model/format.js";
import { byId, part, setTexts } from "./dom.js";

/** @import { Inquiry } from "../data/inquiry.js" */
/** @import { Company, Result, Spell, Spells } from "../data/types.js" */
/** @import { Findings } from "../data/study.js" */

/** A larger group is known by an even sample of this many members. */
const SAMPLE = 31;

/** Says when most of the open group's names last shared a group, before this one appeared. */
export class LastTogether {
  #root = byId("last-together");
  /** @type {{key: string, result: Result, company: Company} | undefined} */
  #asked;
  /** @type {Spell | undefined} */
  #spell;

  /** @param {(spell: Spell) => void} visit */
  constructor(visit) {
    part(this.#root, "when").onclick = () => this.#spell && visit(this.#spell);
  }

  /**
   * @param {Inquiry<Company, Spells>} inquiry
   * @param {Findings | null} findings Of the open group. It is asked about once, as first seen.
   */
  show(inquiry, findings) {
    if (!findings) return;
    const { result, group } = findings;
    const key = [result.view, group.id, group.since].join();
    if (key !== this.#asked?.key) {
      const length = Math.min(SAMPLE, group.members.length);
      const stride = group.members.length / length;
      const symbols = Array.from({ length }, (_, i) => group.members[Math.floor(i * stride)]);
      this.#asked = { key, result, company: { symbols, to: group.since - result.step } };
    }
    inquiry.follow(this.#asked.result, true, this.#asked.company);
    const answer = inquiry.outcome?.answer;
    this.#spell = answer?.spells[0];
    const time = (/** @type {number} */ version) => moment(version, result.version);
    let found = "no stored result has most together.";
    const hasLoss = answer?.gaps?.some(({ cause }) => cause !== "no quotes");
    if (this.#spell) found = `most were last ${hasLoss ? "seen " : ""}together at`;
    else if (answer?.earlier)
      found = `no result back to ${time(answer.earlier)} has most together.`;
    setTexts(this.#root, {
      remark: answer ? `Before it appeared at ${time(group.since)}, ${found}` : "",
      when: this.#spell ? time(this.#spell.to) : "",
    });
    part(this.#root, "when").hidden = !this.#spell;
  }
}
