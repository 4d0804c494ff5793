"""The client against scripted servers, for the answers that a real cluster cannot be made to give at will."""

import contextlib
import copy
import http.server
import itertools
import json
import os
import pickle
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from unittest import mock

from hopmail import (Client, DeadLetters, FeedBreak, Filter, HopmailError, IncompleteHolds, Message, PartlySent,
                     Receipt, Record, Sender, Unsettled)
from hopmail.revoked import RevokedServers
from hopmail.transport import Transport

HANG_UP = None
NOTE = Message("Note", 1)
OPENED = (201, {"id": "L", "next": 5})
DONE = (200, {})


def refusal(status, code, **more):
    return status, {"status": status, "code": code, "detail": "why", **more}


def saved(count):
    return 200, {"receipts": [{"outcome": "saved"}] * count}


def opened(lane, number):
    return 201, {"id": lane, "next": number}


def each(*answers):
    return 200, {"results": [{"answer" if status < 300 else "problem": body} for status, body in answers]}


def issue(folder, name="test"):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                    "-subj", f"/OU=generation-5/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1",
                    "-keyout", "key.pem",
                    "-out", "cert.pem"], cwd=folder, check=True, capture_output=True)
    shutil.copy(folder / "cert.pem", folder / "ca.pem")
    return folder


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.answers = []
        self.requests = []
        self.peers = []
        self.revoked = {}
        self.credentials = issue(self.folder())
        self.servers = [self.serve(), self.serve()]
        self.client = self.connect()

    def folder(self):
        folder = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, folder)
        return folder

    def connect(self, **options):
        client = Client(self.servers, self.credentials, **options)
        self.addCleanup(client.close)
        return client

    def serve(self, choose=None, keeps_alive=False):
        """Starts a server that gives the test's answers in turn, and then hangs up on everyone."""
        test = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1" if keeps_alive else "HTTP/1.0"

            def do_GET(self):
                self.accusing = test.revoked.get(f"127.0.0.1:{self.server.server_port}", [])
                if self.path == "/v1/revoked-servers":
                    self.give((200, {"servers": self.accusing}))
                    return
                self.text = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.body = json.loads(self.text or "null")
                test.requests.append(self)
                test.peers.append(self.client_address)
                self.give(test.answers.pop(0) if test.answers else HANG_UP)

            def give(self, answer):
                if answer is not HANG_UP:
                    text = answer[1] if isinstance(answer[1], bytes) else json.dumps(answer[1]).encode()
                    self.send_response_only(answer[0])
                    self.send_header("Content-Type", "application/" + ("json" if answer[0] < 300 else "problem+json"))
                    self.send_header("Content-Length", len(text))
                    self.end_headers()
                    self.wfile.write(text)

            do_POST = do_PUT = do_DELETE = do_GET

        server = (http.server.ThreadingHTTPServer if keeps_alive else http.server.HTTPServer)(("127.0.0.1", 0), Handler)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.credentials / "cert.pem", self.credentials / "key.pem")
        tls.sni_callback = choose and (lambda connection, *_: choose(connection))
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    def failure(self, kind, call, *arguments):
        with self.assertRaises(kind) as caught:
            call(*arguments)
        return caught.exception

    def test_an_unanswered_message_is_repeated_under_its_number_at_another_server(self):
        self.answers = [OPENED, HANG_UP, refusal(504, "timeout", retry=True), DONE, DONE]
        sender = self.client.sender()

        self.assertEqual([sender.send("a", NOTE).number, sender.send("a", b"\xff").number], [5, 6])
        self.assertEqual([request.body["first"] for request in self.requests[1:]], [5, 5, 5, 6])
        self.assertIsNot(self.requests[1].server, self.requests[2].server)
        self.assertIsNot(self.requests[2].server, self.requests[3].server)

    def test_mail_to_many_agents_keeps_each_agents_order_and_repeats_only_what_was_refused(self):
        self.answers = [each(opened("A", 5), refusal(428, "tag-required", etag="old")), each(opened("B", 1)),
                        each(refusal(429, "overloaded", number=6, retry=True), DONE), each(DONE)]

        receipts = self.client.sender().send_many([("a", b"1"), ("b", b"2"), ("a", b"3")])

        self.assertEqual([(receipt.agent, receipt.number) for receipt in receipts], [("a", 5), ("b", 1), ("a", 6)])
        self.assertEqual(self.requests[1].body["lanes"], [{"agent": "b", "ifMatch": "old"}])
        self.assertEqual(self.requests[3].body["lanes"],
                         [{"id": "A", "first": 6, "messages": [{"kind": "", "base64": "Mw=="}]}])

    def test_one_agents_refusal_stops_no_other_and_is_in_doubt_only_after_an_unanswered_request(self):
        refused = each(refusal(410, "retired", number=5, outcome="not-saved"), DONE)
        for lost in [], [HANG_UP]:
            self.answers = [each(opened("A", 5), refusal(404, "unknown-agent"), opened("C", 1)), *lost, refused]

            error = self.failure(PartlySent, self.client.sender().send_many, {"a": NOTE, "b": NOTE, "c": NOTE})

            self.assertEqual(pickle.loads(pickle.dumps(error)).receipts, [None, None, Receipt("c", 1)])
            self.assertEqual({agent: (failure.code, failure.in_doubt) for agent, failure in error.failures.items()},
                             {"a": ("retired", bool(lost)), "b": ("unknown-agent", False)})
            self.assertEqual(error.in_doubt, bool(lost))

    def test_unsettled_mail_to_many_agents_is_kept_and_then_flushed_and_closed_together(self):
        sender, agents = self.connect(timeout=600).sender(), "abcdef"
        self.answers = [each(*(opened(agent, 1) for agent in agents)), each(*[DONE] * 6)]
        sender.send_many((agent, NOTE) for agent in agents)

        with mock.patch.object(Transport, "exchange", side_effect=HopmailError("timeout", "why", in_doubt=True)):
            error = self.failure(PartlySent, sender.send_many, [(agent, NOTE) for agent in agents])
            self.failure(Unsettled, sender.flush)
        self.assertEqual([type(failure) for failure in error.failures.values()], [Unsettled] * 6)
        later = self.failure(PartlySent, sender.send_many, [("a", NOTE)])
        self.assertEqual((later.receipts, later.failures["a"].code), ([None], "unsettled"))

        self.answers = [each(*[DONE] * 6), each(refusal(409, "fenced"), *[DONE] * 5)]
        sender.close()
        self.assertEqual([lane["first"] for lane in self.requests[2].body["lanes"]], [2] * 6)
        self.assertEqual(self.requests[3].path, "/v1/lanes/close")

    def test_a_server_without_the_routes_for_many_lanes_is_sent_to_one_lane_at_a_time(self):
        lacking = refusal(404, "no-such-route")
        self.answers = [lacking, OPENED, OPENED, lacking, refusal(400, "invalid"), DONE]

        error = self.failure(PartlySent, self.client.sender().send_many, {"a": NOTE, "b": NOTE})

        self.assertEqual((error.receipts, error.in_doubt), ([None, Receipt("b", 5)], False))
        self.assertEqual(len({request.headers["Idempotency-Key"] for request in self.requests[:3]}), 1)

    def test_a_hold_is_repeated_under_one_key_and_says_that_it_is_pending(self):
        scope = {"device": "tie", "host": "", "region": ""}
        pending = {"hold": {"id": "h-1", "scope": scope, "person": "Ana", "reason": "work", "placed": "now"},
                   "inForce": False, "pendingHosts": ["sub-7"], "depotsLacking": [], "rosterHasIt": True,
                   "attempts": []}
        self.answers = [HANG_UP, (202, pending), (200, {"holds": [pending]}), (200, {"depotsUnconfirmed": [3]})]

        hold = self.client.hold("work", device="tie", person="Ana")

        self.assertEqual((hold.device, hold.in_force, hold.pending_hosts), ("tie", False, ["sub-7"]))
        self.assertEqual(len({request.headers["Idempotency-Key"] for request in self.requests}), 1)
        self.assertEqual(self.client.holds(), [hold])
        self.assertEqual(self.client.release_hold(hold.id), [3])
        self.assertEqual((self.requests[-1].command, self.requests[-1].path), ("DELETE", "/v1/holds/h-1"))

    def test_an_incomplete_list_of_holds_is_never_taken_for_an_empty_one(self):
        self.answers = [(200, {"holds": [], "complete": False})]

        with self.assertRaises(IncompleteHolds) as raised:
            self.client.holds()

        self.assertEqual(pickle.loads(pickle.dumps(raised.exception)).holds, [])

    def test_the_release_of_a_restores_stop_keeps_its_era_when_it_is_repeated(self):
        self.answers = [(200, {"era": 7}), HANG_UP, (200, {"depotsUnconfirmed": []})]

        self.client.release_hold("restore")

        self.assertEqual([request.path for request in self.requests], ["/v1/era", *["/v1/holds/restore?era=7"] * 2])

    def test_an_opening_takes_a_lane_over_under_one_key(self):
        self.answers = [refusal(428, "tag-required", etag='"old"'), HANG_UP, OPENED]

        self.assertEqual(self.client.sender().last_number("a"), 4)
        self.assertEqual([request.headers["If-Match"] for request in self.requests], [None, '"old"', '"old"'])
        self.assertEqual(len({request.headers["Idempotency-Key"] for request in self.requests}), 1)

    def test_unsettled_mail_holds_back_later_mail_and_is_flushed_as_it_was(self):
        self.answers = [OPENED]
        sender = self.connect(timeout=2).sender()
        value = [1]
        self.failure(Unsettled, sender.send, "a", Message("Note", value))
        value.append(2)

        self.assertEqual(self.failure(HopmailError, sender.send, "a", NOTE).code, "unsettled")
        self.answers = [DONE] * 3
        sender.flush()
        self.assertEqual(self.requests[-1].body, {"first": 5, "messages": [{"kind": "Note", "value": [1]}]})
        self.assertEqual(sender.send("a", NOTE).number, 6)

    def test_a_refused_batch_says_how_much_was_saved(self):
        self.answers = [OPENED, DONE, refusal(410, "retired", retry=False, outcome="not-saved", number=264)]

        error = self.failure(HopmailError, self.client.sender().send_all, "a", [NOTE] * 300)

        error = pickle.loads(pickle.dumps(error))
        self.assertEqual((error.code, error.saved, error.in_doubt), ("retired", 259, False))

    def test_a_refusal_after_an_unanswered_copy_is_in_doubt(self):
        self.answers = [OPENED, HANG_UP, refusal(403, "denied", retry=False, outcome="not-saved")]

        self.assertTrue(self.failure(HopmailError, self.client.sender().send, "a", NOTE).in_doubt)

    def test_doubt_outlasts_the_call_in_which_it_arose(self):
        self.answers = [OPENED]
        sender = self.connect(timeout=2).sender()
        self.failure(Unsettled, sender.send, "a", NOTE)
        self.answers = [refusal(409, "fenced", retry=False, number=5)] * 3

        self.assertTrue(self.failure(HopmailError, sender.flush).in_doubt)

    def test_a_number_that_is_in_doubt_is_never_given_to_another_message(self):
        self.answers = [OPENED, HANG_UP, refusal(403, "denied", retry=False, outcome="not-saved"), DONE]
        sender = self.client.sender()
        self.failure(HopmailError, sender.send, "a", NOTE)

        self.assertEqual(self.failure(HopmailError, sender.send, "a", NOTE).code, "fenced")
        self.assertEqual(self.failure(HopmailError, sender.last_number, "a").code, "fenced")
        self.assertEqual(len(self.requests), 3)

    def test_a_refusal_after_doubt_has_been_settled_is_sure_and_frees_its_number(self):
        self.answers = [OPENED, HANG_UP, DONE, refusal(400, "invalid", retry=False, outcome="not-saved"), DONE]
        sender = self.client.sender()
        sender.send("a", NOTE)

        self.assertFalse(self.failure(HopmailError, sender.send, "a", NOTE).in_doubt)
        self.assertEqual(sender.send("a", NOTE).number, 6)

    def test_no_caller_of_flush_takes_the_fate_of_other_mail_for_its_own(self):
        self.answers = [OPENED, OPENED]
        sender = self.connect(timeout=2).sender()
        for agent in ("gone", "alive"):
            sender.last_number(agent)
        for agent in ("gone", "alive"):
            self.failure(Unsettled, sender.send, agent, NOTE)
        self.answers = [refusal(410, "retired", retry=False, outcome="not-saved", number=5)] + [DONE] * 4

        for _ in ("the caller that wrote to alive", "the caller that wrote to gone"):
            self.assertTrue(self.failure(HopmailError, sender.flush).in_doubt)
        sender.flush("alive")
        self.assertEqual(self.failure(HopmailError, sender.flush, "gone").code, "retired")
        self.assertEqual(sender.send("alive", NOTE).number, 6)
        sender.close()

    def test_close_tells_of_a_failure_that_other_unsettled_mail_has_hidden(self):
        self.answers = [OPENED, OPENED]
        sender = self.connect(timeout=2).sender()
        for agent in ("gone", "slow"):
            sender.last_number(agent)
        for agent in ("gone", "slow"):
            self.failure(Unsettled, sender.send, agent, NOTE)
        self.answers = [refusal(410, "retired", retry=False, outcome="not-saved", number=5)]
        self.failure(Unsettled, sender.close)
        self.answers = [DONE] * 4

        self.assertEqual(self.failure(HopmailError, sender.close).code, "retired")
        sender.close()

    def test_what_an_overloaded_mailbox_took_counts_as_saved(self):
        self.answers = [OPENED, refusal(429, "overloaded", retry=True, outcome="not-saved", number=7),
                        refusal(403, "denied", retry=False, outcome="not-saved")]

        self.assertEqual(self.failure(HopmailError, self.client.sender().send_all, "a", [NOTE] * 4).saved, 2)

    def test_an_interrupt_at_any_line_leaves_each_message_its_number(self):
        class Depot:
            def call(self, _, path, body, *args, **options):
                batch = json.loads(body)
                for number, message in enumerate(batch.get("messages", []), batch.get("first", 0)):
                    posted.add((number, message["value"]))
                return {"id": "L", "next": 1}

        def interrupt(frame, event, _):
            # A trace function can raise as a lock is about to be released, which a signal cannot.
            if event == "line" and "with " not in source[frame.f_lineno - 1] and next(lines) == fatal:
                raise KeyboardInterrupt
            return interrupt if frame.f_code.co_filename == file else None

        file = sys.modules[Sender.__module__].__file__
        source = Path(file).read_text().splitlines()
        for fatal in range(80):
            posted, lines, sender = set(), itertools.count(), Sender(Depot(), None)
            try:
                sys.settrace(interrupt)
                sender.send_all("a", [Message("Note", number) for number in (1, 2, 3)])
            except KeyboardInterrupt:
                sender.flush()
            finally:
                sys.settrace(None)

            self.assertIn((posted, sender.last_number("a")), [(set(), 0), ({(1, 1), (2, 2), (3, 3)}, 3)])

    def test_a_saved_broadcast_is_awaited_through_an_outage_and_never_called_refused(self):
        waiting = {"id": "b", "receivers": 1, "sent": 0, "returned": 0, "done": False, "couriers": []}
        self.answers = [(200, waiting), refusal(504, "timeout", retry=False), (200, waiting | {"done": True}),
                        (200, waiting), refusal(403, "denied", retry=False)]

        def broadcast():
            return self.client.broadcast("b", Filter(), NOTE, wait=True)

        self.assertTrue(broadcast().done)
        self.assertTrue(self.failure(HopmailError, broadcast).in_doubt)

    def test_a_repeated_stop_of_a_broadcast_retires_the_couriers_that_are_left(self):
        retired = refusal(410, "retired", retry=False)
        couriers = {"agents": [{"name": "broadcast/b/0"}, {"name": "broadcast/b/1"}], "next": None}
        self.answers = [retired, (200, couriers), retired, (200, {"etag": '"1"'}), DONE,
                        retired, refusal(403, "denied", retry=False)]

        self.assertEqual(self.failure(HopmailError, self.client.retire, "broadcast/b").code, "retired")
        self.assertEqual(self.requests[-1].path, "/v1/agents/broadcast%2Fb%2F1/retire")
        self.assertEqual(self.failure(HopmailError, self.client.retire, "broadcast/b").code, "denied")

    def test_a_number_that_no_float_holds_keeps_its_digits_both_ways(self):
        self.answers = [(200, b'{"values":{"total":{"value":[123456789012.345678,0.1]}}}'), OPENED, DONE]

        total = self.client.state("a")["total"]
        self.client.sender().send("a", Message("Note", total))

        self.assertEqual(total, [Decimal("123456789012.345678"), 0.1])
        self.assertIn(b"[123456789012.345678,0.1]", self.requests[-1].text)

    def test_a_wait_at_the_end_of_a_feed_is_repeated_from_the_same_place(self):
        page = 200, {"records": [], "cursor": "C1", "more": False}
        self.answers = [page, HANG_UP, page]

        self.client.feed("emits", "end", wait=5)

        self.assertEqual(["after=C1" in request.path for request in self.requests], [False, True, True])

    def test_a_thread_hears_of_its_dead_letters_though_another_has_flushed_them(self):
        unknown = {"outcome": "not-saved", "code": "unknown-agent", "detail": "why", "retry": True}
        self.answers = [refusal(404, "unknown-agent", retry=True, receipts=[unknown]),
                        refusal(410, "retired", retry=False, receipts=[unknown | {"code": "retired"}])]
        source = self.client.source("scada", 1)
        with ThreadPoolExecutor(1) as writer:
            self.failure(Unsettled, writer.submit(source.send, "a", 10, NOTE).result)

            self.failure(DeadLetters, source.flush)
            self.failure(DeadLetters, writer.submit(source.flush).result)
            writer.submit(source.flush).result()

    def test_large_messages_go_in_requests_of_their_own(self):
        self.answers = [OPENED, DONE, DONE, DONE]

        self.client.sender().send_all("a", [NOTE, bytes(2 << 20), NOTE, NOTE])

        self.assertEqual([len(request.body["messages"]) for request in self.requests[1:]], [1, 1, 2])

    def test_a_source_sends_nothing_past_an_unsettled_record(self):
        unknown = {"outcome": "not-saved", "code": "unknown-agent", "detail": "why", "retry": True}
        self.answers = [refusal(404, "unknown-agent", retry=True, receipts=[unknown]), saved(1), saved(1)]
        source = self.client.source("scada", 1)

        self.failure(Unsettled, source.send, "a", 10, NOTE)
        self.assertEqual(self.failure(HopmailError, source.send, "a", 11, NOTE).code, "unsettled")
        source.flush()
        source.send("a", 11, NOTE)

        self.assertEqual([request.body["messages"][0]["position"] for request in self.requests], [10, 10, 11])

    def test_a_malformed_record_is_a_dead_letter_and_its_neighbours_are_saved(self):
        invalid = refusal(400, "invalid", retry=False, outcome="not-saved")
        self.answers = [invalid, saved(1), invalid, invalid, saved(1)]
        records = [Record(agent, 1, NOTE) for agent in ("a", "@b", "c")]

        error = self.failure(DeadLetters, self.client.source("scada", 1).send_all, records)

        self.assertEqual([(record.agent, reason.code) for record, reason in error.records], [("@b", "invalid")])
        self.assertEqual([[each["agent"] for each in request.body["messages"]] for request in self.requests],
                         [["a", "@b", "c"], ["a"], ["@b", "c"], ["@b"], ["c"]])

    def test_each_boot_goes_in_its_own_request_and_gaps_are_returned(self):
        self.answers = [saved(2), (200, {"receipts": [{"outcome": "saved", "missed": 2}]})]
        records = [Record("a", position, NOTE, boot=boot) for boot, position in (("x", 1), ("x", 2), ("y", 3))]

        gaps = self.client.source("scada", 1, counts_from=1).send_all(records)

        self.assertEqual([(gap.record, gap.missed) for gap in gaps], [(records[2], 2)])
        self.assertEqual([(request.body["boot"], request.body["countsFrom"], len(request.body["messages"]))
                          for request in self.requests], [("x", 1, 2), ("y", 1, 1)])

    def test_a_bad_declaration_sends_nothing(self):
        for never_restarts, epoch in ((True, {"boot": "x"}), (False, {"boot": ""}), (False, {"epoch": -1}),
                                      (False, {"boot": "x", "epoch": 1})):
            with self.assertRaises(ValueError):
                self.client.source("scada", 1, never_restarts=never_restarts).send("a", 1, NOTE, **epoch)
        self.assertEqual(self.requests, [])

    def test_a_server_that_knows_no_declarations_makes_no_dead_letters(self):
        status, problem = refusal(400, "invalid", retry=False, outcome="not-saved")
        self.answers = [(status, problem | {"detail": 'the body has an unknown field "neverRestarts"'}), saved(1)]
        source = self.client.source("scada", 1, never_restarts=True)

        self.failure(Unsettled, source.send, "a", 1, NOTE)
        source.flush()

        self.assertEqual(len(self.requests), 2)

    def test_an_undeclared_source_hears_of_it_at_once_and_gets_no_dead_letters(self):
        self.answers = [refusal(409, "conflict", retry=True, receipts=[{"code": "conflict", "retry": True}])]

        self.assertEqual(self.failure(Unsettled, self.client.source("scada", 1).send, "a", 1, NOTE).code, "conflict")
        self.assertEqual(len(self.requests), 1)

    def test_a_source_of_an_old_era_stops_for_good(self):
        self.answers = [refusal(409, "went-back", retry=False, receipts=[{"code": "went-back"}])]
        source = self.client.source("scada", 1)

        self.assertEqual(self.failure(HopmailError, source.send, "a", 1, NOTE).code, "went-back")
        self.failure(HopmailError, source.send, "a", 2, NOTE)
        self.assertEqual(len(self.requests), 1)

    def test_a_follower_fixes_the_end_before_it_waits_and_is_told_of_a_gap(self):
        self.answers = [(200, {"records": [], "cursor": "C1", "more": False}),
                        refusal(410, "gap", cursor="C2", count=7)]
        pages = self.client.follow("emits", "end")
        next(pages)

        error = self.failure(FeedBreak, next, pages)

        self.assertEqual((error.code, error.cursor, error.count), ("gap", "C2", 7))
        self.assertRegex(self.requests[0].path, "after=end.*wait=0")
        self.assertIn("after=C1", self.requests[1].path)

    def test_a_long_cursor_goes_in_the_body(self):
        self.answers = [(200, {"records": [], "cursor": "C1", "more": False})]

        self.client.feed("emits", "C" * 40_000)

        self.assertNotIn("after", self.requests[0].path)
        self.assertEqual(self.requests[0].body, {"after": "C" * 40_000})

    def test_servers_of_another_cluster_are_refused_without_retries(self):
        self.credentials = issue(self.folder())

        self.assertEqual(self.failure(HopmailError, self.connect().era).code, "untrusted")

    def test_a_server_that_another_calls_revoked_is_sent_nothing(self):
        self.answers = [(200, {"era": 7})]
        self.revoked[self.servers[1]] = ["test"]

        with mock.patch("hopmail.revoked.PATIENCE_SECONDS", 10):
            self.assertEqual(self.failure(HopmailError, self.client.era).code, "untrusted")
        self.assertEqual(self.requests, [])

    def test_so_is_one_whose_certificate_is_from_before_a_take_over(self):
        self.answers = [(200, {"era": 7})]
        with mock.patch.multiple("hopmail.revoked", REFRESH_SECONDS=0, PATIENCE_SECONDS=10):
            self.revoked[self.servers[1]] = ["generation<6"]
            self.assertEqual(self.failure(HopmailError, self.client.era).code, "untrusted")
            self.assertEqual(self.requests, [])
            self.revoked[self.servers[1]] = ["generation<5"]
            self.assertEqual(self.client.era(), 7)

    def test_so_is_one_that_a_restore_has_left_out(self):
        self.answers = [(200, {"era": 7})]
        with mock.patch.multiple("hopmail.revoked", REFRESH_SECONDS=0, PATIENCE_SECONDS=10):
            self.revoked[self.servers[1]] = ["generation<6 except another,tester"]
            self.assertEqual(self.failure(HopmailError, self.client.era).code, "untrusted")
            self.revoked[self.servers[1]] = ["generation<6 except another,test"]
            self.assertEqual(self.client.era(), 7)

    def test_a_running_client_hears_of_a_revocation_and_of_a_restore_that_undoes_it(self):
        self.answers = [(200, {"era": 7}), (200, {"era": 8})]
        with mock.patch.multiple("hopmail.revoked", REFRESH_SECONDS=0, PATIENCE_SECONDS=10):
            self.revoked[self.servers[0]] = ["another"]
            self.assertEqual(self.client.era(), 7)
            self.revoked[self.servers[0]] = ["test"]
            self.assertEqual(self.failure(HopmailError, self.client.era).code, "untrusted")
            self.revoked.clear()
            self.assertEqual(self.client.era(), 8)

    def balanced(self, answering):
        """A client of one address, at which `answering` names the server for each connection. "good" accuses "bad"."""
        contexts = {}
        for name in ("good", "bad"):
            folder = issue(self.folder(), name)
            with open(self.credentials / "ca.pem", "a") as trusted:
                trusted.write((folder / "cert.pem").read_text())
            contexts[name] = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            contexts[name].load_cert_chain(folder / "cert.pem", folder / "key.pem")

        def choose(connection):
            connection.context = contexts[name := answering()]
            self.revoked[self.servers[0]] = ["bad"] if name == "good" else []

        self.servers = [self.serve(choose)]
        return self.connect()

    def test_behind_a_load_balancer_a_revoked_server_is_passed_over(self):
        client = self.balanced(itertools.cycle(["bad", "bad", "good"]).__next__)
        self.answers = [(200, {"era": 7})] * 3

        with mock.patch("hopmail.revoked.PATIENCE_SECONDS", 10):
            self.assertEqual([client.era() for _ in range(3)], [7] * 3)
        self.assertEqual([request.accusing for request in self.requests], [["bad"]] * 3)

    def test_behind_a_load_balancer_a_revoked_server_cannot_clear_its_name(self):
        answering = ["good"]
        client = self.balanced(lambda: answering[0])
        self.answers = [(200, {"era": 7})] * 2

        with mock.patch.multiple("hopmail.revoked", REFRESH_SECONDS=0, PATIENCE_SECONDS=10):
            self.assertEqual(client.era(), 7)
            answering[0] = "bad"
            self.assertEqual(self.failure(HopmailError, client.era).code, "untrusted")

    def test_an_interrupt_while_asking_for_revocations_raises_nothing_else(self):
        armed = []

        def interrupt(*_):
            if armed:
                raise armed.pop()

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, interrupt))
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        signal.setitimer(signal.ITIMER_REAL, 0.0003, 0.0003)
        with mock.patch("hopmail.revoked.PATIENCE_SECONDS", 0):
            for _ in range(2_000):
                revoked = RevokedServers(1, lambda _: time.sleep(0.001) or ("good", ["bad"]))
                with contextlib.suppress(KeyboardInterrupt):
                    armed.append(KeyboardInterrupt)
                    revoked.refresh(1)
                    armed.clear()
        signal.setitimer(signal.ITIMER_REAL, 0)

        revoked = RevokedServers(1, lambda _: ("good", ["bad"]))
        with mock.patch("hopmail.revoked.PATIENCE_SECONDS", 10):
            revoked.refresh(10)
        self.assertIn("bad", revoked)

    def in_child(self, action):
        """Gives the text of what the action returns or raises in a forked child."""
        reading, writing = os.pipe()
        if not (child := os.fork()):
            try:
                os.write(writing, str(action()).encode())
            except Exception as error:
                os.write(writing, str(error).encode())
            finally:
                os._exit(0)
        os.close(writing)
        with open(reading) as pipe:
            os.waitpid(child, 0)
            return pipe.read()

    def test_a_forked_sender_or_source_fails_at_once_and_its_parent_goes_on(self):
        self.answers = [OPENED, DONE, DONE]
        client = self.connect(timeout=2)
        sender, source = client.sender(), client.source("meters", 1)
        receipt = sender.send("a", NOTE)

        for action in (lambda: sender.send("a", NOTE), lambda: sender.reply(receipt), lambda: sender.last_number("a"),
                       sender.flush, sender.close, lambda: source.send("a", 1, NOTE), source.flush):
            self.assertRegex(self.in_child(action), "^forked: ")
        self.assertEqual(len(self.requests), 2)
        self.assertEqual(sender.send("a", NOTE).number, 6)

    def test_a_forked_client_shares_no_connection_with_its_parent(self):
        self.servers = [self.serve(keeps_alive=True)]
        client = self.connect()
        self.answers = [(200, {"era": era}) for era in (1, 2, 3)]

        self.assertEqual([client.era(), self.in_child(client.era), client.era()], [1, "2", 3])
        first, childs, second = self.peers
        self.assertEqual(first, second)
        self.assertNotEqual(first, childs)

    def test_a_sender_or_source_cannot_be_copied(self):
        for original in (self.client.sender(), self.client.source("meters", 1)):
            for duplicate in (copy.copy, copy.deepcopy, pickle.dumps):
                self.assertIn("in each process", str(self.failure(TypeError, duplicate, original)))

    def test_arguments_that_would_be_ignored_are_refused(self):
        client = self.connect(timeout=1)
        self.failure(ValueError, lambda: client.sender().send("a", NOTE, traceparent="my-trace"))
        self.failure(ValueError, lambda: client.feed("commands", device=""))
        self.failure(ValueError, lambda: client.agents(phase=""))
        for timeout in (0, -1, float("nan")):
            self.failure(ValueError, Client, self.servers, self.credentials, timeout)
        for address in ("ada:secret@core:7401", "core:7401?verify=no", "core:7401#a", "core:0", "core"):
            self.failure(ValueError, Client, address, self.credentials)
        Client(["core_1:7401", " https://core.plant.test.:7401/", "[::1]:7401"], self.credentials)

    def test_credentials_that_are_replaced_are_used_without_a_restart(self):
        right, self.credentials = self.credentials, issue(self.folder())
        client = self.connect()
        self.answers = [(200, {"era": 7})]

        shutil.copy(right / "cert.pem", self.credentials)
        self.assertEqual(self.failure(HopmailError, client.era).code, "untrusted")
        shutil.copytree(right, self.credentials, dirs_exist_ok=True)

        self.assertEqual(client.era(), 7)

    def test_slips_are_refused_before_anything_is_sent(self):
        self.failure(TypeError, self.client.sender().send, "a", {"no": "kind"})
        self.failure(ValueError, self.client.sender().send, "a", Message("Note", float("nan")))
        self.failure(ValueError, lambda: self.client.sender().send("a", NOTE, traceparent="00-1\n"))
        self.failure(ValueError, self.client.find, Filter(region=""))
        self.failure(ValueError, self.client.source, "", 1)
        self.failure(ValueError, Client, "http://127.0.0.1:7401", self.credentials)
        self.assertIn("ca.pem", str(self.failure(FileNotFoundError, Client, self.servers, self.folder())))
        self.assertEqual(self.requests, [])
