# A topic that was made anew behind a full queue passed for the old

**Found by.** A model, from reading [the design](../kafka-losses.md).

**It showed.** The feed stood still while the topic was made anew and outgrew its offset. It went on at that offset, and the new topic's earlier messages were lost unsaid.

**Cause.** The last message is compared again after a pause, and a pause was seen only when librdkafka's queue was empty.

**Fix.** A pause is now a second without word from the broker, for whatever reason. Queued messages are no such word, so while there are any, `feed` asks for the end four times a second. An end that falls is a pause too.

**Test.** `test_a_topic_that_is_made_anew_behind_a_full_queue_stops_it`.

**Cost.** A feed that the cluster holds up for a second fetches its queue again.

**Failed attempt.** A comparison that succeeded at first ended any pause, even if its own message had waited in the queue through one.

**Not chosen.** Topic ids. They do not show a log that has lost its end, and some brokers have none.
