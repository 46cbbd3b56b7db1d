# More sides in codes were booked as longs

**Found by** a model that tested the clients. The last three rows were leads of the models that worked on positions.

| File | Cause | Now |
|---|---|---|
| 1 and 2 under `Side Code` or `L/S Ind`; three unknown words; a mark on shorts alone | Codes counted only under a heading that ends in "side", and words only in pairs | With no negative value, any column of two to six words or short codes is a question, and then each unknown one is |
| `Sell to Open` | Only a bare "sell" was known | It is a short |
| `STO` beside `BTO` and `Sell` | Beside a known short, all else was long | If there are several such words, each is a question |
| Two rows with sides in unknown words | A column of names looks the same | It is a question unless the heading says that it describes |
| A `Side` that is all `1.0` or `+1` was unreadable | Only `1` was known | They are longs |
| Snapshots of one row a day were added | A day for each row was taken for lots | If a symbol repeats, only a heading such as `Acquired` says so |

Earlier fixes let a heading raise the doubt, so each new heading gave wrong money. Now the contents raise it and a heading can only settle it, so a new heading costs a question.

**Test.** `web/test/positions.test.js`.

**Cost.** A book of longs gets one question if it has a column of a few unknown words or codes.

**Left.** Unknown sides get no question if some value is negative, or if every row has the same one. A file cannot show those apart from any other column.
