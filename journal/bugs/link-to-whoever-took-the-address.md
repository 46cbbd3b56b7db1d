# A node stayed linked to whoever had taken its peer's address

**Found by** a model that tested the chart.

**How it showed.** A new pod got the address that another had left. Judges stayed linked to the wrong correlator, and screens stopped at the next fault.

**Cause.** All pods have one port and one certificate, and a greeting did not say whom it was for.

**Fix.** Every link says which address it has dialled, and a node refuses one that it knows to be another's. We chose that over the node's name, which follows from its place in a file: names would refuse a client that lists only some gateways, and a rolling restart with an edited file. A forwarded port is nobody's address, and passes. Release 0.8.0 neither sends nor reads the field.

**Test.** `tests/operations/test_taken_address.py`.
