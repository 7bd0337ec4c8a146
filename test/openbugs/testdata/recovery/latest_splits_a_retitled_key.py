#!/usr/bin/env python3
"""A key's JSON Schema gets a new version that only changes its title (--avro: the record is renamed, with an alias). The registry accepts it at its
default level. Key 1 is then updated and key 2 deleted. `latest` must have one row. In the control the new version changes only the description."""
from lab import *
AVRO = "--avro" in sys.argv
PROGRAM = OLD if "--old" in sys.argv else os.environ.get("PROGRAM", TARN)


def scene(lab):
    c = Cluster(lab, program=PROGRAM).start()
    c.client("topic", "create", "people", "-p", 1, "-c", "table.latest=true", program=PROGRAM)

    def register(**more):
        schema = {"type": "record", "name": "Key", "fields": [{"name": "id", "type": "long"}]} if AVRO else {"type": "object", "title": "Key", "properties": {"id": {"type": "integer"}}}
        status, answer = http("POST", c.brokers[0].http + "/subjects/people-key/versions", {"schema": json.dumps({**schema, **more}), "schemaType": "AVRO" if AVRO else "JSON"})
        if status != 200:
            raise Unplayable(answer)
        say("registered", more, answer)
        return lambda n: b"\0" + json.loads(answer)["id"].to_bytes(4, "big") + (bytes([2 * n]) if AVRO else b'{"id":%d}' % n)

    v1 = register()
    v2 = register(**({"doc" if AVRO else "description": "A person"} if CONTROL else {"name": "PersonKey", "aliases": ["Key"]} if AVRO else {"title": "A person's key"}))
    send(c.producer(), "people", [(v1(1), '{"city":"old"}'), (v1(2), '{"city":"deleted"}'), (v2(1), '{"city":"new"}'), (v2(2), None)])
    if not until(lambda: c.sql("SELECT count(*) n FROM tables.people")[1] == [{"n": 4}], 60, 1):
        raise Unplayable("the table did not get the events")
    time.sleep(8)
    status, rows = c.sql("SELECT _kafka_key_text k, city FROM latest.people ORDER BY _kafka_offset")
    say(status, rows)
    return [f"latest has {rows}"] if status == 0 and [r["city"] for r in rows] != ["new"] else []


play(scene)
