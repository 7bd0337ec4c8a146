"""Writes schemas and values in each format, and reads them back. Only stock libraries touch the bytes."""

import io
import json

import fastavro
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from model import AVRO, JSON_SCHEMA, NO_DEFAULT, PROTOBUF

PROTO_KINDS = {"boolean": "bool", "int": "int32", "long": "int64", "sint": "sint32", "ulong": "uint64"}
JSON_KINDS = {"long": "integer", "double": "number", "record": "object", "map": "object", "list": "array"}


def avro_schema(t):
    match t.kind:
        case "record":
            return {"type": "record", "name": t.name, "fields": [avro_field(f) for f in t.fields]}
        case "list":
            return {"type": "array", "items": avro_schema(t.item)}
        case "map":
            return {"type": "map", "values": avro_schema(t.item)}
        case "union":
            return [avro_schema(branch) for branch in t.branches]
        case "enum":
            return {"type": "enum", "name": t.name, "symbols": list(t.symbols)}
    return t.kind


def avro_field(f):
    schema = avro_schema(f.type)
    if f.optional:
        schema = ["null", *schema] if isinstance(schema, list) else ["null", schema]
    declared = {"name": f.name, "type": schema}
    if f.default is not NO_DEFAULT:
        declared["default"] = f.default
    if f.aliases:
        declared["aliases"] = f.aliases
    return declared


def json_schema(t, nullable=False):
    kind = JSON_KINDS.get(t.kind, t.kind)
    schema = {"type": [kind, "null"] if nullable else kind}
    if t.kind == "record":
        schema["properties"] = {f.name: json_schema(f.type, f.optional) for f in t.fields}
    elif t.item:
        schema["items" if t.kind == "list" else "additionalProperties"] = json_schema(t.item)
    return schema


def has_presence(f):
    return f.type.kind == "record" or f.optional and not f.type.item


def proto_type(t):
    return t.name if t.kind in ("record", "enum") else PROTO_KINDS.get(t.kind, t.kind)


def proto_text(t):
    """Declares each record or enum in the message that uses it."""
    if t.kind == "enum":
        return f"enum {t.name} {{ {' '.join(f'{name} = {number};' for name, number in t.symbols.items())} }}"
    lines = []
    for f in t.fields:
        element = f.type.item or f.type
        if element.kind in ("record", "enum"):
            lines.append(proto_text(element))
        declared = {"list": "repeated {}", "map": "map<string, {}>"}.get(f.type.kind, "optional {}" if f.optional else "{}")
        lines.append(f"{declared.format(proto_type(element))} {f.name} = {f.number};")
    return f"message {t.name} {{ {' '.join(lines)} }}"


def describe_message(t, message, scope):
    """Builds what protoc makes of proto_text."""
    message.name = t.name
    scope += "." + t.name
    kinds = descriptor_pb2.FieldDescriptorProto

    def set_type(described, element):
        name = {"record": "message", "enum": "enum"}.get(element.kind) or proto_type(element)
        described.type = getattr(kinds, "TYPE_" + name.upper())
        if element.kind in ("record", "enum"):
            described.type_name = f"{scope}.{element.name}"

    for f in t.fields:
        element = f.type.item or f.type
        if element.kind == "record":
            describe_message(element, message.nested_type.add(), scope)
        elif element.kind == "enum":
            message.enum_type.add(name=element.name, value=[{"name": name, "number": n} for name, n in element.symbols.items()])
        described = message.field.add(name=f.name, number=f.number, label=kinds.LABEL_REPEATED if f.type.item else kinds.LABEL_OPTIONAL)
        if f.type.kind == "map":
            entry = message.nested_type.add(name=f.name.title().replace("_", "") + "Entry", options={"map_entry": True})
            entry.field.add(name="key", number=1, label=kinds.LABEL_OPTIONAL, type=kinds.TYPE_STRING)
            set_type(entry.field.add(name="value", number=2, label=kinds.LABEL_OPTIONAL), element)
            described.type = kinds.TYPE_MESSAGE
            described.type_name = f"{scope}.{entry.name}"
            continue
        set_type(described, element)
        if f.optional and not f.type.item:
            described.proto3_optional = True
            described.oneof_index = len(message.oneof_decl)
            message.oneof_decl.add(name="_" + f.name)


def proto_class(root):
    file = descriptor_pb2.FileDescriptorProto(name="root.proto", syntax="proto3")
    describe_message(root, file.message_type.add(), "")
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName(root.name))


def from_proto(t, value):
    match t.kind:
        case "record":
            return {f.name: None if has_presence(f) and not value.HasField(f.name) else from_proto(f.type, getattr(value, f.name)) for f in t.fields}
        case "list":
            return [from_proto(t.item, v) for v in value]
        case "map":
            return {key: from_proto(t.item, v) for key, v in value.items()}
        case "enum":
            return next((name for name, number in t.symbols.items() if number == value), str(value))
    return value


def to_proto(t, value):
    """Gives a value the form that a message's constructor takes."""
    match t.kind:
        case "record":
            return {f.name: to_proto(f.type, value[f.name]) for f in t.fields if value[f.name] is not None}
        case "list":
            return [to_proto(t.item, v) for v in value]
        case "map":
            return {key: to_proto(t.item, v) for key, v in value.items()}
        case "enum":
            return t.symbols[value]
    return value


class Codec:
    """Is one schema in the hands of its format's library."""

    def __init__(self, form, root):
        self.format = form
        self.root = root
        if form == AVRO:
            self.avro = fastavro.parse_schema(avro_schema(root))
        elif form == PROTOBUF:
            self.message = proto_class(root)

    def registration(self):
        if self.format == AVRO:
            return {"schema": json.dumps(avro_schema(self.root))}
        if self.format == JSON_SCHEMA:
            return {"schemaType": "JSON", "schema": json.dumps(json_schema(self.root))}
        return {"schemaType": "PROTOBUF", "schema": 'syntax = "proto3"; ' + proto_text(self.root)}

    def encode(self, value):
        if self.format == PROTOBUF:
            return self.message(**to_proto(self.root, value)).SerializeToString(deterministic=True)
        if self.format == AVRO:
            out = io.BytesIO()
            fastavro.schemaless_writer(out, self.avro, value)
            return out.getvalue()
        return json.dumps(value).encode()

    def frame(self, schema_id, body):
        first_message = b"\0" if self.format == PROTOBUF else b""
        return b"\0" + schema_id.to_bytes(4, "big") + first_message + body

    def decode(self, body, writer):
        """Reads with this schema what another of its format wrote. It raises whatever the library does."""
        if self.format == PROTOBUF:
            return from_proto(self.root, self.message.FromString(body))
        if self.format == AVRO:
            return fastavro.schemaless_reader(io.BytesIO(body), writer.avro, self.avro)
        return json.loads(body)
