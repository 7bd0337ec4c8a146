#!/usr/bin/env python3
"""A producer is reordered while its zone has no broker and no seat, and another zone's brokers are replaced (promises 19, 108).

The spare starts after zone b has gone, so it has never seen that zone. It takes the lane from a broker that has, and is paused.
With --control the spare starts before zone b goes. Needs a network namespace of its own."""
from lab import *

NAME = "lab,zone=b"


def send(connection, value):
    connection.send("Produce", None, -1, 30000, [("t", [(0, batch([value]))])])


def receive(connection):
    """Returns the error and the offset."""
    return connection.receive("Produce")[0][0][1][0][1:3]


def play():
    c = Cluster(brokers=4, compactors=0, zones=["a", "a", "b", "a"])
    gone, new = c.brokers[2:]
    c.brokers = c.brokers[:3]
    c.mark()
    c.nodes.remove(new)
    with c:
        c.nodes.append(new)
        client, first = Client(5, NAME), c.addresses[0]
        if CONTROL:
            c.start(new)
            c.await_ready(new)
        time.sleep(2)
        c.stop(gone, how=signal.SIGTERM)
        time.sleep(6)
        client.create(first, "t", 1)
        time.sleep(2)
        if not CONTROL:
            c.start(new)
            c.await_ready(new)
        time.sleep(2)

        leader = client.leaders(first, "t")[0]
        old = next(n for n in c.nodes if n.address == leader)
        others = [n for n in (*c.brokers[:2], new) if n is not old]
        if old is not new:  # as in a rolling restart
            c.stop(next(n for n in others if n is not new), how=signal.SIGTERM)
            others = [new]
            time.sleep(3)

        connection = Connection(old.address, 30, NAME)
        send(connection, b"0")
        zero = receive(connection)
        send(connection, b"1")
        time.sleep(.02)
        c.signal(signal.SIGSTOP, old)
        try:
            second = wait_for(lambda: (l := client.leaders(others[0].address, "t").get(0)) != leader and l, 15)
            if not second:
                raise Unplayable("the lane did not move")
            other = Connection(second, 30, NAME)
            send(other, b"2")
            two = receive(other)
        finally:
            c.signal(signal.SIGCONT, old)
        try:
            one = receive(connection)
        except OSError:
            one = NO_REPLY, -1
        say("(error, offset):", zero, one, two, "stored", [v for _, v in Client().read_all(second, "t", 0)])
    reordered = not zero[0] and not one[0] and not two[0] and one[1] > two[1]
    return reordered, "reordered with no error" if reordered else "in order, or told"


main(play)
