"""Run by itself, this is an app on http.server. gunicorn calls wsgi."""
import http.server
import time
import urllib.parse

ORDERS = "/data/orders"


def lines(count, name):
    for i in range(count):
        yield f"{name} {i}\n".encode()
        time.sleep(0.05)
    yield b"end\n"


def order(name, wait, body):
    yield b"working\n"
    time.sleep(wait)
    with open(ORDERS, "a") as orders:
        orders.write(name + "\n")
    yield b"saved " + body


def answer(target, user, read_body):
    """Returns a status, a type, and either bytes or a generator of them."""
    url = urllib.parse.urlsplit(target)
    query = dict(urllib.parse.parse_qsl(url.query))
    name = query.get("name", "")
    if url.path == "/item":
        return 204, "text/plain", f"deleted {name}".encode()
    if url.path == "/events":
        return 200, "text/event-stream", lines(int(query["count"]), name)
    if url.path == "/order":
        return 200, "text/plain", order(name, int(query.get("wait", 0)) / 1000, read_body())
    if url.path == "/orders":
        with open(ORDERS, "a+b") as orders:
            orders.seek(0)
            return 200, "text/plain", orders.read()
    return 200, "text/plain", f"{name} of {user}".encode()


def wsgi(env, start_response):
    status, kind, body = answer(env["RAW_URI"], env.get("HTTP_AUTHORIZATION"), env["wsgi.input"].read)
    whole = isinstance(body, bytes)
    start_response(f"{status} Yes", [("Content-Type", kind)] + whole * [("Content-Length", str(len(body) if whole else 0))])
    return [body] if whole else body


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *args):
        pass

    def serve(self):
        length = int(self.headers["Content-Length"] or 0)
        status, kind, body = answer(self.path, self.headers["Authorization"], lambda: self.rfile.read(length))
        self.send_response(status)
        self.send_header("Content-Type", kind)
        if isinstance(body, bytes):
            self.send_header("Content-Length", str(len(body)))
            body = [body]
        else:
            self.send_header("Connection", "close")
        self.end_headers()
        for piece in body:
            self.wfile.write(piece)

    do_GET = do_HEAD = do_POST = do_DELETE = serve


if __name__ == "__main__":
    http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
