"""Sends what used to be refused or untyped, with confluent-kafka's serializers: awkward.py BOOTSTRAP REGISTRY_URL."""

import json
import sys

from confluent_kafka import Producer
from confluent_kafka import schema_registry as registry
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.schema_registry.json_schema import JSONSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format
from google.type import money_pb2  # noqa: F401

bootstrap, url = sys.argv[1:]
client = registry.SchemaRegistryClient({"url": url})
producer = Producer({"bootstrap.servers": bootstrap})

AVRO = json.dumps({"type": "record", "name": "Order", "namespace": "shop", "fields": [
    {"name": "id", "type": "long"}, {"name": "ID", "type": "string"}, {"name": "parent", "type": ["null", "Order"]}]})
JSON = json.dumps({"title": "Order", "type": "object", "properties": {
    "id": {"type": "integer"}, "ID": {"type": "string"}, "parent": {"$ref": "#"}}})
file = descriptor_pool.Default().AddSerializedFile(text_format.Parse("""
    name: "shop/awkward.proto" package: "store" syntax: "proto3" dependency: "google/type/money.proto"
    message_type { name: "Unused" }
    message_type { name: "Order"
      field { name: "id" number: 1 label: LABEL_OPTIONAL type: TYPE_INT64 }
      field { name: "ID" number: 2 label: LABEL_OPTIONAL type: TYPE_STRING json_name: "ID" }
      field { name: "parent" number: 3 label: LABEL_OPTIONAL type: TYPE_MESSAGE type_name: ".store.Order" }
      field { name: "price" number: 4 label: LABEL_OPTIONAL type: TYPE_MESSAGE type_name: ".google.type.Money" } }""",
    descriptor_pb2.FileDescriptorProto()).SerializeToString())
Order = message_factory.GetMessageClass(file.message_types_by_name["Order"])

formats = {
    "avro": (lambda conf: AvroSerializer(client, AVRO, conf=conf), {"id": 1, "ID": "a", "parent": {"id": 2, "ID": "b", "parent": None}}),
    "json": (lambda conf: JSONSerializer(JSON, client, conf=conf), {"id": 1, "ID": "a", "parent": {"id": 2, "ID": "b"}}),
    "protobuf": (lambda conf: ProtobufSerializer(Order, client, conf), Order(id=1, ID="a", parent=Order(id=2, ID="b"), price={"units": 5})),
}
namings = {
    "topic": {},
    "record": {"subject.name.strategy": registry.record_subject_name_strategy},
    "both": {"subject.name.strategy": registry.topic_record_subject_name_strategy},
    "header": {"schema.id.serializer": registry.header_schema_id_serializer},
}
for kind, (serializer, value) in formats.items():
    for naming, conf in namings.items():
        context = SerializationContext(f"{kind}_{naming}", MessageField.VALUE, headers=[])
        producer.produce(context.topic, serializer(conf)(value, context), headers=context.headers)
assert producer.flush(60) == 0

# A schema with metadata, which a serializer then finds by its text alone.
metadata = registry.Metadata(tags=None, properties=registry.MetadataProperties({"owner": "billing"}), sensitive=None)
owned = client.register_schema("owned-value", registry.Schema(AVRO, "AVRO", metadata=metadata))
fresh = registry.SchemaRegistryClient({"url": url})
assert fresh.get_schema(owned).metadata.properties.properties == {"owner": "billing"}
data = AvroSerializer(fresh, AVRO, conf={"auto.register.schemas": False})(formats["avro"][1], SerializationContext("owned", MessageField.VALUE))
assert int.from_bytes(data[1:5], "big") == owned
