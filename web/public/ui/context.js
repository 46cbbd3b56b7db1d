/** @import { Directory } from "../model/members.js" */
/** @import { KeyOf } from "../model/spelling.js" */
/** @import { Book } from "../positions/book.js" */

/**
 * @typedef {object} Context What the panels know of symbols. It is replaced, and never changed.
 * @property {Directory} directory
 * @property {Map<string, string> | null} carried The feed's symbols by their keys, if known.
 * @property {KeyOf} keyOf
 * @property {Book | null} book The one on show.
 * @property {string} symbol The one that was searched for last, or "".
 * @property {string} asked The symbol whose relatives are listed, or "" for the open group's.
 * @property {string[]} watched
 */

export {};
