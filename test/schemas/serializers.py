"""Uses confluent-kafka's serializers against Tarn: serializers.py BOOTSTRAP REGISTRY_URL.

Each format's schema has a reference. The subjects are deleted for good before
the events are consumed, by clients with nothing in their caches.
"""

import json
import sys

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.schema_registry import Schema, SchemaReference, SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer
from confluent_kafka.schema_registry.error import SchemaRegistryError
from confluent_kafka.schema_registry.json_schema import JSONDeserializer, JSONSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufDeserializer, ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format, timestamp_pb2  # noqa: F401

bootstrap, url = sys.argv[1:]
ORDERS = [{"city": "Oslo", "total": {"cents": 100}}, {"city": "São Paulo", "total": {"cents": -7}}]


def client():
    return SchemaRegistryClient({"url": url})


def with_reference(kind, name, part, whole):
    client().register_schema("money-" + kind, Schema(json.dumps(part), kind))
    return Schema(json.dumps(whole), kind, [SchemaReference(name, "money-" + kind, 1)])


def order_class():
    """Builds the class as protoc's output does."""
    for text in [
        """name: "shop/money.proto" package: "shop" syntax: "proto3"
        message_type { name: "Money" field { name: "cents" number: 1 label: LABEL_OPTIONAL type: TYPE_SINT64 } }""",
        """name: "shop/order.proto" package: "shop" syntax: "proto3"
        dependency: ["shop/money.proto", "google/protobuf/timestamp.proto"]
        message_type { name: "Unused" }
        message_type { name: "Order"
          field { name: "city" number: 1 label: LABEL_OPTIONAL type: TYPE_STRING }
          field { name: "total" number: 2 label: LABEL_OPTIONAL type: TYPE_MESSAGE type_name: ".shop.Money" }
          field { name: "placed_at" number: 3 label: LABEL_OPTIONAL type: TYPE_MESSAGE type_name: ".google.protobuf.Timestamp" } }""",
    ]:
        file = descriptor_pool.Default().AddSerializedFile(text_format.Parse(text, descriptor_pb2.FileDescriptorProto()).SerializeToString())
    return message_factory.GetMessageClass(file.message_types_by_name["Order"])


avro = with_reference(
    "AVRO", "Money",
    {"type": "record", "name": "Money", "fields": [{"name": "cents", "type": "long"}]},
    {"type": "record", "name": "Order", "fields": [{"name": "city", "type": "string"}, {"name": "total", "type": "Money"}]},
)
json_schema = with_reference(
    "JSON", "money.json",
    {"type": "object", "properties": {"cents": {"type": "integer"}}},
    {"title": "Order", "type": "object", "properties": {"city": {"type": "string"}, "total": {"$ref": "money.json"}}},
)
Order = order_class()
formats = {
    "in_avro": (lambda conf: AvroSerializer(client(), avro, conf=conf), AvroDeserializer(client()), ORDERS),
    "in_json": (lambda conf: JSONSerializer(json_schema, client(), conf=conf), JSONDeserializer(None, schema_registry_client=client()), ORDERS),
    "in_protobuf": (
        lambda conf: ProtobufSerializer(Order, client(), conf),
        ProtobufDeserializer(Order, schema_registry_client=client()),
        [Order(**order) for order in ORDERS],
    ),
}

producer = Producer({"bootstrap.servers": bootstrap})
for topic, (serializer, _, values) in formats.items():
    context = SerializationContext(topic, MessageField.VALUE)
    for value in values:
        data = serializer({})(value, context)
        for conf in [{"auto.register.schemas": False}, {"auto.register.schemas": False, "use.latest.version": True}]:
            assert serializer(conf)(value, context) == data, (topic, conf)
        producer.produce(topic, data)
    assert client().get_versions(topic + "-value") == [1]
assert producer.flush(60) == 0

# A serializer that sends a descriptor finds the schema that was registered as source, imports included.
source = client().get_latest_version("in_protobuf-value")
assert "message Order" in source.schema.schema_str
assert client().register_schema("elsewhere-value", source.schema) == source.schema_id
ProtobufSerializer(Order, client(), {"auto.register.schemas": False})(Order(), SerializationContext("elsewhere", MessageField.VALUE))
ProtobufSerializer(Order, client(), {"skip.known.types": False})(Order(), SerializationContext("known", MessageField.VALUE))

other = Schema('"string"', "AVRO")
assert not client().test_compatibility("in_avro-value", other)
try:
    client().register_schema("in_avro-value", other)
    sys.exit("an incompatible schema was taken")
except SchemaRegistryError as e:
    assert e.http_status_code == 409, e
client().set_compatibility("in_avro-value", "full")
assert client().get_compatibility("in_avro-value") == "FULL"

for subject in sorted(client().get_subjects(), key=lambda name: (not name.endswith("-value"), name.startswith("google"))):
    client().delete_subject(subject)
    client().delete_subject(subject, permanent=True)
assert client().get_subjects(deleted=True) == []

consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "serializers", "enable.auto.commit": False})
for topic, (_, deserializer, values) in formats.items():
    consumer.assign([TopicPartition(topic, 0, 0)])
    got = [deserializer(m.value(), SerializationContext(topic, MessageField.VALUE)) for m in consumer.consume(len(values), 60)]
    assert got == values, (topic, got)
consumer.close()
