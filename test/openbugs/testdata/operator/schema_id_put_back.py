#!/usr/bin/env python3
"""A schema's id is served before an image has it. An event that carries it is acknowledged, and the catalog is put back by a second.

The event is rolled forward, and the id goes to another schema. A proxy makes the PUTs of images slow for that second.
With --control the catalog restarts on its own disk. With --lose it is lost and restored. With --commit it is a group's commit that is tried, with no slow PUT.
"""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire

slow = threading.Event()


def proxy(target):
    listen = address()
    server = socket.create_server(("127.0.0.1", int(listen.split(":")[1])))
    def pump(a, b):
        try:
            while data := a.recv(1 << 16):
                if slow.is_set() and data.startswith(b"PUT /tarn/backups/"):
                    time.sleep(5)
                    break
                b.sendall(data)
        except OSError:
            pass
        for s in a, b:
            try: s.shutdown(socket.SHUT_RDWR)
            except OSError: pass
    def serve():
        while True:
            a = server.accept()[0]
            try:
                b = socket.create_connection(("127.0.0.1", int(target.split(":")[1])))
            except OSError:
                a.close()
                continue
            for pair in (a, b), (b, a):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return listen


def scene(lab):
    c = Cluster(lab)
    c.store.listen = proxy(c.store.listen)
    c.store.url = "http://" + c.store.listen
    c.start()
    member, registry, k = c.members[0], c.brokers[0].http, wire.Client()
    def register(subject, *fields):
        schema = json.dumps({"type": "record", "name": "R", "fields": [{"name": f, "type": "long", "default": 0} for f in fields]})
        return http("POST", f"{registry}/subjects/{subject}/versions", {"schema": schema})
    def send(id, *numbers):
        event = wire.Record(None, b"\0" + id.to_bytes(4, "big") + b"".join(map(wire.varint, numbers)), [], int(time.time() * 1000))
        return k.produce(c.kafka, "orders", {0: wire.encode_batch([event])})[0]
    c.client("topic", "create", "orders")
    v1 = json.loads(register("orders-value", "n")[1])["id"]
    for n in range(3):
        until(lambda: send(v1, n)[0] == 0, 20)
    commits = "--commit" in sys.argv
    if commits:
        until(lambda: k.commit(c.kafka, "g", "orders", 1) == 0, 20)
    until(lambda: c.sql("select count(*) n from tables.orders")[1] == [{"n": 3}], 30, 2)
    marks = c.store.objects("cluster/")
    until(lambda: c.store.objects("cluster/") != marks, 20, 0.3)
    time.sleep(1)
    if not commits:
        slow.set()
        time.sleep(0.2)
    member.send(signal.SIGSTOP)
    subprocess.run(["cp", "-a", member.dir, member.dir + ".copy"], check=True)
    member.send(signal.SIGCONT)
    copied = time.time()
    if commits:
        if k.commit(c.kafka, "g", "orders", 3):
            raise Unplayable("no commit")
    else:
        threading.Thread(target=register, args=("orders-value", "n", "price"), daemon=True).start()
        latest = lambda: json.loads(http("GET", f"{registry}/subjects/orders-value/versions/latest")[1]).get("id", v1)
        if not until(lambda: latest() != v1, 4, 0.02):
            say("the id is not served before an image has it")
            return []
        first = latest()
        error, offset = send(first, 7, 42)
        say(f"'latest' gives id {first}; an event with price=42 gets error {error}, offset {offset}")
        if error:
            return []
    kill(member, *c.workers)
    slow.clear()
    if not CONTROL:
        say(f"putting the catalog back by {time.time() - copied:.1f} s")
        shutil.rmtree(member.dir)
        if "--lose" not in sys.argv:
            os.rename(member.dir + ".copy", member.dir)
    start(member)
    try:
        if "--lose" in sys.argv and not CONTROL:
            raise Unplayable("the disk is empty")
        start(*c.brokers)
    except Unplayable as e:
        say("refused, so it is restored:", str(e)[-200:])
        kill(*c.workers)
        c.tool("restore", "--accept", c.restore()[1])
        start(*c.workers)
    if commits:
        time.sleep(3)
        got = wire.Client().committed(c.kafka, "g", "orders")
        say("offset 3 was confirmed; OffsetFetch says", got)
        return ["a confirmed commit is gone"] if got == (0, 1) else []
    second = json.loads(register("orders-value", "n", "refund")[1])["id"]
    say(f"the next schema gets id {second}; id {first} is", http("GET", f"{registry}/schemas/ids/{first}")[1].strip())
    start(*c.workers)
    say("SQL:", c.sql("select columns('^(n|price|refund)') from orders where _kafka_offset = %d" % offset))
    say("check:", c.check()[0])
    if http("GET", f"{registry}/schemas/ids/{first}")[0] == 404:
        return [f"an acknowledged event carries id {first}, which the registry served and has lost"]
    return [f"id {first} was given to two schemas, and an acknowledged event carries it"] if first == second else []


play(scene)
