**Not in the product.** This work was never released, and its "0.5.0" is not the release of that name. Commit `aef9ed3` is the last that has its code, and the manual that its links mean.

# Halving the manual

## The problem

At release 0.4.0 the manual had 52,000 words, and no path through it: a desk that wanted to start, feed, watch and look
back had to join six pages. It compared itself with release 0.3.0 on 32 lines, and several pages of figures held
runs of older releases. Its length also hid things. Three ways to lose or double a twin's quotes stood in it as
ordinary rules, in tables among dozens of harmless ones, where they read as design and not as faults.

## Options

| Option | Why not, or why |
|---|---|
| Tighten every sentence | The text was dense already. `concepts.md`, where every rule must stay, lost only a third this way. |
| Delete what few read | It loses reasons and limits that still hold. |
| Give each fact one home, by who needs it | Chosen. |

| A fact that | Lives in |
|---|---|
| A user or a user's program depends on | `docs/` |
| Is a flag, a schema, a wire field or a metric's meaning | `--help`, `openapi.yaml`, the `.proto` files, `/metrics` |
| Is an inner rule, with its constants | rules-0.4.0 |
| Says how the promises are tested | testing-the-promises |
| Is a full table of figures, or compares releases | figures-0.4.0, baseline-0.4.0 |

Twenty pages of 38,000 words became fifteen of about 16,000, counting the new
"day at the desk", whose commands were run as they stand, on another port. Nine pages of figures became three.

## What did not shrink

The arithmetic and the rules for closing a window are the specification from which `tests/reference` and
`tests/faults` were written, without the system's code. They were shortened in wording, and only the finer constants
of sealing moved out.

A first guess was that `openapi.yaml` could take the API's fields. It has their types, but few of their meanings, and the
reasons for a skip or a stale stream are plain strings there. So those tables stayed.
