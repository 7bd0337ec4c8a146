# A search of the new code for security bugs

**Status:** a record of a reading.

The code that came between `0abc5be` and `ea5e78b` was read by somebody who had written none of it, at each place where bytes from the network enter. The questions were: who may
ask, which names or secrets the answer gives away, and whether the bytes received bound the work. It was reading, and then a test for each finding. Nothing was fuzzed, and no cluster was attacked.

## Found

| What | State |
|---|---|
| [A relay's client id spared any user the limit on new producers](bugs/relay-id-spares-a-limit.md) | fixed |
| [One user's quota debt muted other users](bugs/quota-debt-of-another-user.md) | fixed |
| [One user could take every grant of connections](bugs/one-user-takes-all-grants.md) | fixed from level 3 |
| [Old retries of one topic starved all others', and a writer can check a guess of an event](bugs/retries-as-a-weapon.md) | the first is fixed, the second open |
| [An event brought a hidden schema's fields into its own table](bugs/hidden-fields-through-an-event.md) | fixed |
| [Damage to the registry told every user the names of hidden subjects](bugs/damage-names-hidden-subjects.md) | fixed |

## Read, with no finding

- Kafka: both quota requests; reading a frame, its outline, budgets and tenants; decompression; setbacks, moves and warnings; aliases and Metadata; steering to spares; pacing, and the changes to Fetch, to parsing batches and to the relay; the changes to the group and config requests; patterns; the limits and their census.
- HTTP: `/nodes`, scan planning and its filter, parts of union reads, the gate's rule for nodes, the bounded server's memory, the registry's turns and drafts, and the console's changes, apart from its scripts' rendering, which was only skimmed.
- The relay of the SQL box. In values: the survey for inferred columns, how events name schemas, and the count of a fold's work.
- A catalog member's ports: the probe, snapshots, and the refusal of browsers.

## Seen, and left without a test

- A client can make its own connections look slow, and so bear on whether a broker is avoided (`paths.go`). How far the other evidence outweighs it was not worked out.
- HTTP memory is shed by host, so users behind one proxy lose connections together.
- A plan's `in` list is tried against each file's bounds: thousands of values times a table's files, within the user's share of four slots.
- A refusal for a group's size names the user that the group is charged to.

## Not read

The rest of the parsers and shredders of values and schemas (`format/shred`, `format/idl`); `stream/read`; the group coordinator's own changes; the rest of `table/query`;
repair, restore and `tarn upgrade`, which take an operator's keys; the stand-in store; `deploy/`.
