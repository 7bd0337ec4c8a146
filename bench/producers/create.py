"""Creates a topic for ./run, and writes an event to each of its partitions."""
import sys

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

broker, topic, partitions = sys.argv[1], sys.argv[2], int(sys.argv[3])
admin = AdminClient({"bootstrap.servers": broker})
admin.create_topics([NewTopic(topic, partitions)])[topic].result()
producer = Producer({"bootstrap.servers": broker})
for partition in range(partitions):
    producer.produce(topic, b"first", partition=partition)
sys.exit(producer.flush(120) > 0)
