# Taking the load off the leader's thread

Session 2 of the bug round. All developers were models.

## The questions for machines

They were written before any machine was borrowed. The broker's load needs about 60 cores and a network between zones, so one machine of 32 cores cannot answer them.

1. Does the broker now stay timely through a slow leader, a zone's return and a two-minute outage?
2. What is its floor on those machines, and where does the rest of a result's time go?

The smallest cluster for them is the broker's own 15 machines, and those that play its feed, desks and screens.

A second borrowing, after the last changes, asks the same of the final code over 600 windows, and:

3. Does the firm meet its 90 ms, and what does a market crash now cost each load?
