# Lanes without leaders

**Status:** partly. Lanes stand, and no broker is elected. Sixteen lanes now share one order ([band-order](band-order.md)), which one [sequencer](sequencer.md) gives.

## The problem

Offsets need one order for each partition, and a retry must be recognised in the same step. Kafka gives each partition a leader,
and pays with elections, fencing and replicas on disks. We wanted any broker to take any partition, so that losing one decides nothing.

## Options

This shape was chosen before the first line of Tarn, so the other two were argued and not built here.

- **A compare-and-swap for each partition.** Twenty thousand partitions that are flushed five times a second are 100,000 keys a
  second. The catalog is allowed 25,000, and 10,000 already took three to five of its cores ([lane-commit-shape.md](lane-commit-shape.md)).
- **One sequencer for everything,** which orders whole segments. It has the fewest writes, but it is a leader, and all producer state, 12
  million pairs, would sit in one process and move with it.
- **A compare-and-swap for each lane of twenty partitions,** in etcd, which is small, embeds in a Go program, and has transactions of many keys and watches.

## What it came to

On 200 brokers at 1.5M events/s the catalog took 1,135 transactions and 5,100 keys a second (18e663c). The number twenty was not
varied. It is part of the stored formats, and it makes a lane the least that can be routed.

## Wrong guesses

- That several brokers writing one lane is only a little slower. With eight it collapsed, and needed [a relay](contended-lanes.md).
- That clients go where Metadata points. They go there [after an error](moving-clients.md).
- That etcd's members can be trusted with their own disks. [They cannot](member-recovery.md).
- That transactions follow brokers alone. etcd takes 128 operations in one, so a broker needs another for every 108 lanes.
