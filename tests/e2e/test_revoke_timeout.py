"""`revoke --timeout` bounds the whole run, and not each of its steps."""

import http.server
import threading
import time
import urllib.parse

TIMEOUT_S = 30
BEFORE_CENSUS_S = 15


def test_the_census_gets_only_what_is_left_of_the_timeout(lone_console, cli):
    """The proxy holds the order back for half of the time, and then lets no census end."""
    asked_at = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self):
            target = urllib.parse.urlsplit(self.path)
            query = dict(urllib.parse.parse_qsl(target.query))
            asked_at.append(time.monotonic())
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_withheld = (self.command, target.path) == ("POST", "/v1/orders") and (
                asked_at[-1] < asked_at[0] + BEFORE_CENSUS_S)
            answer = (lone_console.call("GET", "/v1/status") if is_withheld else
                      lone_console.call(self.command, target.path, body or None, **query))
            if target.path == "/v1/roll-call":
                answer.body = b'{"answered": null}'
            self.send_response_only(answer.status)
            for name, value in answer.headers.items():
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(answer.body)))
            self.end_headers()
            self.wfile.write(answer.body)

        do_GET = do_POST = forward

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            words = cli("revoke", "--new-key", "--register", lone_console.bundle.parent, "--timeout", TIMEOUT_S,
                        "--url", f"http://127.0.0.1:{proxy.server_port}", "--token-file",
                        lone_console.bundle / "api-token", code=4).stdout
        finally:
            proxy.shutdown()
    assert "The census of the units has not ended" in words
    assert asked_at[-1] - asked_at[0] < TIMEOUT_S + BEFORE_CENSUS_S / 2
