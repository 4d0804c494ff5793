"""A stand-in sign-on provider, people who bear its tokens, and an agent for them to use."""

import base64
import hashlib
import http.server
import json
import re
import ssl
import subprocess
import threading
import time

import orders
from access_rig import CONTROL, Broken, Caller, Site, ended, run, until  # noqa: F401
from trial import TooSlow, Wrong  # noqa: F401

SHA256_INFO = bytes.fromhex("3031300d060960864801650304020105000420")

# A note is a list of words with colons between them. The first says what to do.
CREW = {"plant.Crew": """
public final class Crew implements Agent {
    public record Note(String text) {}
    public record Setting(int amps) {}
    static final StateKey<String> NOTES = StateKey.of("notes", String.class);

    public void onMessage(Turn turn, Message message) {
        if (message.is(Setting.class)) {
            turn.set(StateKey.of("amps", Integer.class), message.as(Setting.class).amps());
            return;
        }
        Note note = message.as(Note.class);
        String[] words = note.text().split(":");
        if (words[0].equals("gate") && !new java.io.File(words[1]).exists()) throw new IllegalStateException("the gate is shut");
        if (words[0].equals("fail")) throw new IllegalStateException("this one fails");
        if (words[0].equals("slow")) pause(Long.parseLong(words[1]));
        String text = words[0].equals("await") ? contentOnceThere(words[1]) : note.text();
        turn.set(NOTES, (turn.get(NOTES, "") + " " + text).strip());
        if (words[0].equals("hop")) turn.hop(words[1]);
        if (words[0].equals("work") || words[0].equals("gate"))
            turn.effect(Effect.at(turn.host(), "gear", words[2], new Note("close")).within(Duration.ofMinutes(20)));
        if (words[0].equals("shared"))
            turn.effect(Effect.shared("hub", words[2], new Note("close")).within(Duration.ofMinutes(20)));
        if (!words[0].equals("keep")) turn.reply(new Note(text));
    }

    private static String contentOnceThere(String file) {
        while (true) {
            try {
                return java.nio.file.Files.readString(java.nio.file.Path.of(file));
            } catch (java.io.IOException e) {
                pause(2);
            }
        }
    }

    private static void pause(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    public void onOutcome(Turn turn, Outcome outcome) {
        turn.set(StateKey.of(outcome.device(), String.class), (outcome.status() + " " + outcome.detail()).strip());
    }
}"""}


def note(text):
    return {"kind": "Note", "value": {"text": text}}


def packed(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Key:
    def __init__(self, name):
        pem = subprocess.run(["openssl", "genrsa", "2048"], capture_output=True, check=True).stdout
        text = subprocess.run(["openssl", "rsa", "-text", "-noout"], input=pem, capture_output=True, check=True).stdout.decode()
        number = lambda label: int(re.sub(r"[\s:]", "", re.search(label + r":\n((?:\s+[0-9a-f:]+\n)+)", text)[1]), 16)
        self.name, self.modulus, self.secret = name, number("modulus"), number("privateExponent")

    def public(self):
        return {"kty": "RSA", "use": "sig", "alg": "RS256", "kid": self.name, "e": "AQAB", "n": packed(self.modulus.to_bytes(256, "big"))}

    def sign(self, data):
        digest = SHA256_INFO + hashlib.sha256(data).digest()
        block = b"\0\1" + b"\xff" * (253 - len(digest)) + b"\0" + digest
        return pow(int.from_bytes(block, "big"), self.secret, self.modulus).to_bytes(256, "big")


class Provider:
    """Serves its description and its keys on loopback. While `down` is set it answers 503, as its balancer would."""

    def __init__(self, tls=None, name="127.0.0.1"):
        self.keys, self.down, self.asked = [Key("key-1")], False, []
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                provider.asked.append((time.monotonic(), self.path))
                body = json.dumps({"keys": [key.public() for key in provider.keys]} if self.path == "/keys" else provider.description())
                self.send_response(503 if provider.down else 200)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(b"" if provider.down else body.encode())

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        if tls:
            self.server.socket = tls.wrap_socket(self.server.socket, server_side=True)
        self.issuer = f"{'https' if tls else 'http'}://{name}:{self.server.server_address[1]}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def description(self):
        return {"issuer": self.issuer, "jwks_uri": self.issuer + "/keys", "authorization_endpoint": self.issuer + "/login",
                "token_endpoint": self.issuer + "/token", "response_types_supported": ["code"], "subject_types_supported": ["public"],
                "id_token_signing_alg_values_supported": ["RS256"]}

    def turn_on(self, trial, *flags):
        trial.cli("auth", "oidc", "--issuer", self.issuer, "--client-id", "hopmail", *flags)
        return self

    def token(self, name, groups=(), seconds=3600, key=None, header=None, **claims):
        key, now = key or self.keys[-1], int(time.time())
        claims = {"iss": self.issuer, "sub": name, "aud": "hopmail", "iat": now, "exp": now + seconds, "groups": list(groups)} | claims
        parts = {"alg": "RS256", "typ": "JWT", "kid": key.name} | (header or {}), {k: v for k, v in claims.items() if v is not None}
        text = ".".join(packed(json.dumps(part).encode()) for part in parts)
        return f"{text}.{packed(key.sign(text.encode()))}"


class Person(Caller):
    """Calls with a token and no certificate."""

    def __init__(self, site, token):
        self.site, self.token, self.header = site, token, {"Authorization": "Bearer " + token}
        self.tls = ssl.create_default_context(cafile=site.trial.cluster / "credentials" / "admin" / "ca.pem")

    def call(self, method, path, body=None, server=0, timeout=60, headers=None):
        return super().call(method, path, body, server, timeout, self.header | (headers or {}))

    def login(self, folder):
        """Runs `hopmail login` into that folder, and gives the result."""
        trial, site = self.site.trial, self.site
        (trial.folder / "token").write_text(self.token)
        return trial.cli("login", "--dir", folder, "--seeds", ",".join(f"{site.address(i)}:{site.port}" for i in range(len(site.servers))),
                         "--ca", trial.cluster / "credentials" / "admin" / "ca.pem", "--token-file", trial.folder / "token", check=False)


class Lane:
    """One caller's lane to one agent."""

    def __init__(self, caller, agent):
        status, text = caller.call("POST", "/v1/lanes", {"agent": agent})
        if status >= 300:
            raise Broken(f"opening a lane to {agent}: {status} {text}")
        self.caller, self.id, self.next = caller, json.loads(text)["id"], json.loads(text)["next"]

    def send(self, message):
        """Saves a message, and gives the path of its reply."""
        path = f"/v1/lanes/{self.id}/messages/{self.next}"
        status, text = self.caller.call("PUT", path, note(message) if isinstance(message, str) else message)
        if status >= 300:
            raise Broken(f"sending: {status} {text}")
        self.next += 1
        return path + "/reply"


def crew_site(trial, settings="", hosts=2, sources=CREW):
    """Three servers, and hosts that are in the regions east and west in turn. Those agents are deployed."""
    site = Site(trial, hosts=hosts, settings=settings, regions=("east", "west", "north")).init().form()
    trial.cli("deploy", trial.jar(sources))
    return site


def change_rights(caller, verb, holder, rights, server=0, **limits):
    """Gives or removes grants over HTTP, which is quicker than the command line."""
    tag = orders.tag(caller.connect(server), "/v1/bundles", getattr(caller, "header", None))
    return caller.call("POST", f"/v1/rights/{verb}", {"holder": holder, "rights": rights} | limits, server, headers=tag)
