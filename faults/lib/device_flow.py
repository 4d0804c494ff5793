"""A stand-in sign-on provider that has the device flow, and the commands that use it."""

import base64
import hashlib
import http.client
import http.server
import json
import ssl
import subprocess
import threading
import time
import urllib.parse

from outside_rig import CONTROL, COUNTER, Plant  # noqa: F401
from trial import Broken, TooSlow, Wrong, run, until  # noqa: F401


def url64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def openssl(*arguments, data=b""):
    return subprocess.run(["openssl", *map(str, arguments)], input=data, capture_output=True, check=True).stdout


class Provider:
    """Serves on loopback. `polls` has the next answers to a device's poll, and after those it gets a token for `ana`."""

    def __init__(self, trial, path=""):
        self.trial, self.asked, self.polls, self.described = trial, [], [], {}
        self.requires_pkce, self.challenge, self.keys_path, self.keys = False, None, "/keys", 0
        self.new_key()
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                form = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
                provider.asked.append(self.path)
                status, body = provider.answer(self.path, dict(urllib.parse.parse_qsl(form)))
                if status:
                    text = (body if isinstance(body, str) else json.dumps(body)).encode()
                    self.send_response(status)
                    self.send_header("Content-Type", "text/html" if isinstance(body, str) else "application/json")
                    self.send_header("Content-Length", str(len(text)))
                    self.end_headers()
                    self.wfile.write(text)

            do_POST = do_GET

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.root = f"http://127.0.0.1:{server.server_address[1]}"
        self.issuer = self.root + path
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def new_key(self):
        self.keys += 1
        self.key = self.trial.folder / f"provider-{id(self)}-{self.keys}.pem"
        openssl("genrsa", "-out", self.key, 2048)
        modulus = bytes.fromhex(openssl("rsa", "-in", self.key, "-noout", "-modulus").decode().strip().split("=")[1])
        self.public = [{"kty": "RSA", "use": "sig", "alg": "RS256", "kid": f"key-{self.keys}", "e": "AQAB", "n": url64(modulus)}]

    def answer(self, path, form):
        if path.endswith("/.well-known/openid-configuration") and "//" not in path:
            return 200, {"issuer": self.issuer, "jwks_uri": self.root + self.keys_path, "authorization_endpoint": self.root + "/login",
                         "token_endpoint": self.root + "/token", "device_authorization_endpoint": self.root + "/device",
                         "response_types_supported": ["code"], "subject_types_supported": ["public"],
                         "code_challenge_methods_supported": ["S256"], "id_token_signing_alg_values_supported": ["RS256"]} | self.described
        if path == self.keys_path:
            return 200, {"keys": self.public}
        if path == "/device":
            self.challenge = form.get("code_challenge")
            if self.requires_pkce and form.get("code_challenge_method") != "S256":
                return 400, {"error": "invalid_request", "error_description": "this client must use PKCE"}
            return 200, {"device_code": "d-1", "user_code": "ABCD-EFGH", "verification_uri": self.root + "/confirm",
                         "expires_in": 90, "interval": 1}
        if path == "/token":
            if self.polls:
                return self.polls.pop(0)
            if self.challenge and self.challenge != url64(hashlib.sha256(form.get("code_verifier", "").encode()).digest()):
                return 400, {"error": "invalid_grant", "error_description": "wrong verifier"}
            return 200, {"access_token": "opaque", "token_type": "Bearer", "expires_in": 3600, "id_token": self.token("ana", ["desk"])}
        return 404, "<p>No such page</p>"

    def turn_on(self, *flags):
        self.trial.cli("auth", "oidc", "--issuer", self.issuer, "--client-id", "hopmail", *flags)
        return self

    def token(self, name, groups=(), seconds=3600, **more):
        now = int(time.time())
        claims = {"iss": self.issuer, "sub": name, "aud": "hopmail", "iat": now, "exp": now + seconds, "groups": list(groups)} | more
        parts = {"alg": "RS256", "typ": "JWT", "kid": f"key-{self.keys}"}, {key: value for key, value in claims.items() if value is not None}
        text = ".".join(url64(json.dumps(part).encode()) for part in parts)
        return text + "." + url64(openssl("dgst", "-sha256", "-sign", self.key, data=text.encode()))


def authority_of(plant):
    return plant.trial.cluster / "credentials" / "admin" / "ca.pem"


def seeds_of(plant):
    return ",".join(f"{address}:{plant.port}" for address in plant.addresses)


def login(plant, folder, token=None, seeds=None):
    """Runs `hopmail login` into that folder, with that token or else by the device flow."""
    trial, flags = plant.trial, []
    if token:
        (trial.folder / "token").write_text(token)
        flags = ["--token-file", trial.folder / "token"]
    return trial.cli("login", "--dir", trial.folder / folder, "--seeds", seeds or seeds_of(plant), "--ca", authority_of(plant),
                     *flags, check=False)


def as_bearer(plant, token, path="/v1/whoami", server=0):
    """Gives the status and the text."""
    link = http.client.HTTPSConnection(plant.addresses[server], plant.port + 1, timeout=60,
                                       context=ssl.create_default_context(cafile=authority_of(plant)))
    try:
        link.request("GET", path, headers={"Authorization": "Bearer " + token})
        answer = link.getresponse()
        return answer.status, answer.read().decode()
    finally:
        link.close()


def said(done):
    return f"exit {done.returncode}: {(done.stdout + done.stderr).strip()}"
