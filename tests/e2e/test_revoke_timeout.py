"""`revoke --timeout` bounds the whole run, and not each of its steps."""

import http.server
import threading
import urllib.parse

from live_mesh import PATIENCE_S


def test_the_census_gets_only_what_is_left_of_the_timeout(lone_console, cli):
    census_timeouts = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self):
            target = urllib.parse.urlsplit(self.path)
            query = dict(urllib.parse.parse_qsl(target.query))
            if target.path == "/v1/nodes":
                census_timeouts.append(float(query["timeout_s"]))
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            answer = lone_console.call(self.command, target.path, body or None, **query)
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
            cli("revoke", "--new-key", "--register", lone_console.bundle.parent, "--timeout", PATIENCE_S,
                "--url", f"http://127.0.0.1:{proxy.server_port}", "--token-file", lone_console.bundle / "api-token")
        finally:
            proxy.shutdown()
    [timeout] = census_timeouts
    assert timeout < PATIENCE_S
