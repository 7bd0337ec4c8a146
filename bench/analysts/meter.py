"""Stands between the engines and a cluster, and counts what they ask of the store.

The store's own counters will not do, because the cluster reads from it too.
"""

import json
import socket
import threading
import urllib.error
import urllib.parse
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

CHUNK_BYTES = 1 << 20


class StoreRelay:
    """Passes TCP connections on to the store, so that its delays and resets reach the engine as they are."""

    def __init__(self, endpoint):
        store = urllib.parse.urlsplit(endpoint)
        self.store = (store.hostname, store.port)
        self.lock = threading.Lock()
        self.requests = 0
        self.bytes = 0
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def take(self):
        """Returns the GETs (with HEADs and retries) and the bytes since the last call."""
        with self.lock:
            counts = self.requests, self.bytes
            self.requests = self.bytes = 0
        return counts

    def accept(self):
        while True:
            engine, _ = self.listener.accept()
            threading.Thread(target=self.serve, args=(engine,), daemon=True).start()

    def serve(self, engine):
        with engine, socket.create_connection(self.store) as store:
            answers = threading.Thread(target=self.pump, args=(store, engine, self.count_answer), daemon=True)
            answers.start()
            self.pump(engine, store, self.count_request)
            answers.join()

    def count_request(self, data):
        # No engine pipelines, so each request begins a read.
        if data.startswith((b"GET ", b"HEAD ")):
            with self.lock:
                self.requests += 1

    def count_answer(self, data):
        with self.lock:
            self.bytes += len(data)

    @staticmethod
    def pump(source, sink, count):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            while data := source.recv(CHUNK_BYTES):
                count(data)
                sink.sendall(data)
        except OSError:
            pass  # a reset, which the other side learns of below
        for side in source, sink:
            try:
                side.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def serve_catalog(upstream, store_url, yardsticks):
    """Starts a REST catalog that points engines at store_url, and returns its URL.

    It passes every request on to upstream. The namespace "yardstick" is "tables" with
    the metadata in yardsticks, a dictionary by table, so both are loaded the same way.
    """

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def relay(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_yardstick = "/namespaces/yardstick" in self.path
            path = self.path.replace("/namespaces/yardstick", "/namespaces/tables")
            try:
                answer = urllib.request.urlopen(urllib.request.Request(upstream + path, method=self.command))
            except urllib.error.HTTPError as failure:
                answer = failure
            with answer:
                body = answer.read()
            if body:
                body = json.dumps(self.rewrite(json.loads(body), is_yardstick)).encode()
            self.send_response(answer.status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def rewrite(self, answer, is_yardstick):
            if answer.get("namespaces"):
                answer["namespaces"].append(["yardstick"])
            if "metadata" in answer:
                answer["config"]["s3.endpoint"] = store_url
                if is_yardstick:
                    answer.update(yardsticks[urllib.parse.urlsplit(self.path).path.rsplit("/", 1)[1]])
            return answer

        def log_message(self, *_):
            pass

        do_GET = do_HEAD = do_POST = relay

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
