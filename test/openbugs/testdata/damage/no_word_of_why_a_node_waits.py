#!/usr/bin/env python3
"""The store denies the listing of log/, and the catalog restarts. Nodes serve nothing, and neither /readyz nor a log says why.

--control: the listing is allowed.
"""
import sys
sys.dont_write_bytecode = True
from lab import *
import socketserver

DENIAL = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
denying, denied = threading.Event(), []


def proxy(target):
    class Pipe(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port(target))) as store:
                def back():
                    with contextlib.suppress(OSError):
                        while data := store.recv(1 << 16):
                            self.request.sendall(data)
                threading.Thread(target=back, daemon=True).start()
                while data := self.request.recv(1 << 16):
                    if denying.is_set() and re.match(rb"GET \S*prefix=log", data):
                        denied.append(1)
                        self.request.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n" % len(DENIAL) + DENIAL)
                    else:
                        store.sendall(data)

    listen = address()
    server = socketserver.ThreadingTCPServer(("127.0.0.1", port(listen)), Pipe)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return "http://" + listen


def scenario(lab):
    lab.cluster(1)
    nodes, ask, url = lab.brokers + lab.compactors, lab.brokers[0].kafka, proxy(lab.store.url)
    for node in nodes:
        node.kill(signal.SIGTERM)
        node.args[node.args.index(lab.store.url)] = url
        start(node)
    lab.create("t", 1)
    need(write(ask, "t", 0, "first")[0] == 0, "no first write")
    if not CONTROL:
        denying.set()
    logged = {node: os.path.getsize(node.log) for node in nodes}
    lab.catalogs[0].kill(signal.SIGTERM)
    start(*lab.catalogs)
    time.sleep(3)
    error = write(ask, "t", 0, "second", seconds=45)[0]
    answers = [http(f"http://{node.admin}/readyz", timeout=15) for node in nodes]
    words = "".join(open(node.log).read()[logged[node]:] for node in nodes)
    say("a write gets error", error, "; listings denied:", len(denied), "; /readyz:", answers)
    say("the logs:\n" + "\n".join(sorted({line[30:260] for line in words.splitlines()})[:12]))
    if error and not re.search(r"(?i)denied|403|forbidden|listing the segments", words + str(answers)):
        return f"nodes served nothing for 45 s, and no log or /readyz names the {len(denied)} denied listings"


play(scenario)
