#!/usr/bin/env python3
"""Protobuf changes that the registry accepts as compatible, after which a name shows what no decoder gives.

Expected values are those of Google's decoder, with the newest schema. A query may also fail. The control changes nothing but adds a field.
"""
from lib import *
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

F = descriptor_pb2.FieldDescriptorProto
CASES = {  # the old field, the new one, and old events
    "single": ("repeated string", "string", [b"\x0a\x01p\x0a\x01q", b"\x0a\x01x", b""]),
    "narrow": ("int64", "int32", [b"\x08\x85\x80\x80\x80\x10"]),
    "signed": ("uint32", "int32", [b"\x08\xff\xff\xff\xff\x0f"]),
    "unsigned": ("int32", "uint64", [b"\x08" + b"\xff" * 9 + b"\x01"]),
}


def decode(field, data):
    file = descriptor_pb2.FileDescriptorProto(name="m.proto", syntax="proto3")
    repeated = field.startswith("repeated")
    file.message_type.add(name="M").field.add(name="a", number=1, type=getattr(F, "TYPE_" + field.split()[-1].upper()), label=F.LABEL_REPEATED if repeated else F.LABEL_OPTIONAL)
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    value = message_factory.GetMessageClass(pool.FindMessageTypeByName("M")).FromString(data).a
    return list(value) if repeated else value


def scene(tarn, _):
    def register(topic, fields):  # under the default level of compatibility
        reply = requests.post(f"{tarn.info['registry']}/subjects/{topic}-value/versions", json={"schemaType": "PROTOBUF", "schema": f'syntax = "proto3"; message M {{ {fields} }}'})
        return reply.ok and b"\0" + reply.json()["id"].to_bytes(4, "big") + b"\0"

    wanted = {}
    for topic, (old, new, events) in CASES.items():
        new = old if CONTROL else new
        tarn.create(topic, table_latest="true")
        frame = register(topic, f"{old} a = 1;")
        tarn.send(topic, [(str(i), frame + event) for i, event in enumerate(events)])
        require(tarn.folded(topic, len(events)), "the table is late")
        if frame := register(topic, f"{new} a = 1; optional bool b = 2;"):
            tarn.send(topic, [("new", frame)])
            wanted[topic] = [[decode(new, event)] for event in [*events, b""]]
        else:
            print(f"{old} to {new} was refused")

    def wrong():
        got = {f"{space}.{topic}": (tarn.sql(f"SELECT a FROM {space}.{topic} ORDER BY _kafka_offset"), want) for topic, want in wanted.items() for space in ("tables", "latest")}
        return [f"{table} has {rows}, and the decoder {want}" for table, (rows, want) in got.items() if isinstance(rows, list) and rows != want]

    time.sleep(40)  # for backfills
    within(20, lambda: not wrong(), 5)
    return wrong()


play(scene)
