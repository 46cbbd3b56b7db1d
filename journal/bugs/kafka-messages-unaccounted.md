# A binary message stopped a topic, and a price out of range vanished

**Found by.** Model testers of the connectors and of the clients, in 0.8.0.

| It showed | Cause | Fix |
|---|---|---|
| A message in Avro stopped every run, even with `--skip-bad-rows`. | Its prefix was refused outside the reader of rows, which is what heeds the flag. | It is skipped like any bad row. Nor does one in the lead-in empty the book of venues any more. |
| An ask of 1e30 was neither stored nor named. | The relay looked at skipped rows, and not at unusable ones. | It warns of both with the offset, and of the total at its end. |
| After a first heartbeat in JSON, every row of CSV was skipped. | The first message settled the format. | The first row does. |
| Random bytes in a topic of CSV stopped it. The new test found this. | A cell whose only letter was `t` passed for a time's heading. | Headings have no control characters. |

**Test.** `tests/unit/feeding/message_reader_test.cpp`.

**Cost.** None.
