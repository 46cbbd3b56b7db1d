/** @import { Directory } from "../model/members.js" */
/** @import { Book } from "../positions/book.js" */

/**
 * @typedef {object} Context What the panels know of symbols. It is replaced, and never changed.
 * @property {Directory} directory
 * @property {Book | null} book
 * @property {string} symbol The one that was searched for, or "".
 */

export {};
