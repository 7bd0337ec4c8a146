"""A member asks where a partition begins, and the answer comes only after it has been given the partition anew, at offset 5.

It prints the offsets that it then reads. The broker must advertise the relay's port.
"""

import socket
import sys
import threading

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

FETCH, LIST_OFFSETS = 1, 2
broker, port, topic = sys.argv[1:]
asked = threading.Event()


def answers(server: socket.socket, client: socket.socket) -> None:
    try:
        while data := server.recv(1 << 16):
            client.sendall(data)
    except OSError:
        pass


def requests(client: socket.socket) -> None:
    host, broker_port = broker.split(":")
    server = socket.create_connection((host, int(broker_port)))
    threading.Thread(target=answers, args=(server, client), daemon=True).start()
    stream = client.makefile("rb")
    held = b""
    while size := stream.read(4):
        request = size + stream.read(int.from_bytes(size, "big"))
        # The look-up waits, as for a broker that is paused, until the first fetch of the new assignment is behind it.
        if request[5] == LIST_OFFSETS and not asked.is_set() or held and request[5] != FETCH:
            held += request
            asked.set()
            continue
        server.sendall(held + request)
        held = b""
    server.close()


def relay(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=requests, args=(listener.accept()[0],), daemon=True).start()


def write(count: int) -> None:
    for _ in range(count):
        producer.produce(topic, "event")
    producer.flush()


threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", int(port))),), daemon=True).start()
bootstrap = {"bootstrap.servers": f"127.0.0.1:{port}"}
admin = AdminClient(bootstrap)
admin.create_topics([NewTopic(topic, 1)])[topic].result()
producer = Producer(bootstrap)
write(8)

member = Consumer(bootstrap | {"group.id": topic, "auto.offset.reset": "earliest", "enable.auto.commit": False})
member.assign([TopicPartition(topic, 0)])
while not asked.is_set():
    member.poll(0.1)

# This is what two rebalances do, between which another member has read up to offset 5.
member.unassign()
member.commit(offsets=[TopicPartition(topic, 0, 5)], asynchronous=False)
member.assign([TopicPartition(topic, 0)])

read: list[int] = []
while len(read) < 3:
    if message := member.poll(1):
        read.append(message.offset())
# librdkafka asks again after half a second.
while message := member.poll(10 if min(read) > 0 else 1):
    read.append(message.offset())
print(*read)
