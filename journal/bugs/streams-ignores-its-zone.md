# Kafka Streams lost a zone that ended its client id

**How it showed.** Independent testing found it with the manual's own `billing,zone=a`: the other zone's broker got its writes.

**Cause.** Streams appends `-StreamThread-1-producer`, and that passed for a part of the zone's name. `connections=` and `replay=` had the same fault.

**Fix.** A name that is no zone means the longest of the brokers' zones that it begins with, before a hyphen. Zones have hyphens of their own, and a list of known endings would miss the next framework's. The other two settings end at a hyphen.

**Tests.** `TestKafkaStreamsKeepsToTheZoneInItsClientID` and `TestClientIDCarriesWishes`. In the script that found it, with stock Streams, the other zone got no write.

**Cost.** If zones are named `a` and `a-1`, and the second has no broker, its clients all use the first.
