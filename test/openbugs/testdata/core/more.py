"""Additions to lab.py: keyed batches, an outside etcd, SQL, and proxies that give the store and the catalog another time of day."""
import asyncio, csv, email.utils, random
from lab import *


def keyed(events, producer=-1, sequence=-1):
    """events are (key, value, timestamp)."""
    field = lambda data: varint(-1) if data is None else varint(len(data)) + data
    first = events[0][2]
    body = struct.pack(">hiqqqhii", 0, len(events) - 1, first, max(e[2] for e in events), producer, -1 if producer < 0 else 0, sequence, len(events))
    for delta, (key, value, at) in enumerate(events):
        record = b"\0" + varint(at - first) + varint(delta) + field(key) + field(value) + b"\0"
        body += varint(len(record)) + record
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, crc32c(body)) + body


def fetch(client, broker, topic, partition, offset, limit=1 << 20):
    """Returns the error, and a list of (offset, (key, value, timestamp))."""
    reply = client.call(broker, "Fetch", -1, 300, 1, 1 << 20, 0, [(topic, [(partition, offset, limit)])])
    if not reply:
        return NO_REPLY, []
    _, error, _, _, _, data = reply[1][0][1][0]
    events = []
    while len(data) >= 61:
        base, size = struct.unpack_from(">qi", data)
        whole, data = data[12:12 + size], data[12 + size:]
        attributes, _, first = struct.unpack_from(">hiq", whole, 9)
        stream = io.BytesIO(whole[45:])
        for _ in range(decode(I32, stream)):
            f = io.BytesIO(stream.read(read_varint(stream))[1:])
            at, delta = read_varint(f), read_varint(f)
            field = lambda: None if (n := read_varint(f)) < 0 else f.read(n)
            if base + delta >= offset and not attributes & 32:
                events.append((base + delta, (field(), field(), first + at)))
    return error, events


def sql(cluster, query):
    done = cluster.tarn("sql", "--format", "csv", query)
    return None if done.returncode else list(csv.reader(io.StringIO(done.stdout)))[1:]


@contextlib.contextmanager
def dated(cluster, ahead):
    """Brokers and compactors see the store and the catalog tell a time `ahead` seconds later than their own machine's. Yields a setter."""
    def put(seconds):
        with open(cluster.dir + "/ahead.new", "w") as file:
            file.write(str(seconds))
        os.rename(cluster.dir + "/ahead.new", cluster.dir + "/ahead")
    put(ahead)
    servers = cluster.stores + cluster.catalogs
    for server in servers:
        port = server.ports[0]
        server.ports.append(port + 50)
        for node in cluster.brokers + cluster.compactors:
            node.command = [word.replace(f":{port}", f":{port + 50}") for word in node.command]
    proxy = subprocess.Popen([sys.executable, "-B", __file__, cluster.dir + "/ahead", *(str(s.ports[0]) for s in servers)], stderr=subprocess.DEVNULL)
    try:
        yield put
    finally:
        proxy.kill()


async def proxies(file, ports):
    flips = float(os.environ.get("FLIPS", 0))  # The share of the store's bodies in which a bit flips on the way.

    def later(match):
        told = email.utils.parsedate_to_datetime(match[1].decode()).timestamp()
        return b"\r\nDate: " + email.utils.formatdate(told + float(open(file).read()), usegmt=True).encode()

    async def pipe(source, sink, reply):
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 18):
                body = data.find(b"\r\n\r\n") + 4
                if flips and data.startswith((b"HTTP/1.1 20", b"PUT ")) and 4 < body < len(data) and random.random() < flips:
                    at = random.randrange(body, len(data))
                    data = data[:at] + bytes([data[at] ^ 1 << random.randrange(8)]) + data[at + 1:]
                sink.write(re.sub(rb"\r\nDate: (.{25} GMT)", later, data, 1) if reply and data.startswith(b"HTTP/1") else data)
                await sink.drain()
        sink.close()

    async def serve(port, reader, writer):
        try:
            back, forth = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return writer.close()
        await asyncio.gather(pipe(reader, forth, False), pipe(back, writer, True))

    servers = [await asyncio.start_server(lambda r, w, port=port: serve(port, r, w), "127.0.0.1", port + 50) for port in ports]
    await asyncio.sleep(1800)


if __name__ == "__main__":
    asyncio.run(proxies(sys.argv[1], [int(port) for port in sys.argv[2:]]))
