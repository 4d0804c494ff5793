"""Sends numbered mail over HTTP while the agent hops, answers are lost and processes die, then checks the state.

Arguments: a credentials folder, the gateways' addresses, the hosts' names and the ids of the processes to kill,
the last three separated by commas.
"""

import collections
import http.client
import json
import os
import random
import signal
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor

SENDERS, MESSAGES = 3, 400
folder = sys.argv[1]
gateways, hosts, victims = (argument.split(",") for argument in sys.argv[2:5])
tls = ssl.create_default_context(cafile=f"{folder}/ca.pem")
tls.load_cert_chain(f"{folder}/cert.pem", f"{folder}/key.pem")
deadline = time.monotonic() + 180


def call(method, path, body=None, headers={}):
    """Repeats a request, at any gateway, until it succeeds or may not be retried."""
    while time.monotonic() < deadline:
        connection = http.client.HTTPSConnection(random.choice(gateways), context=tls, timeout=30)
        try:
            connection.request(method, path, body and json.dumps(body), headers)
            response = connection.getresponse()
            answer = json.load(response)
            if response.status < 300:
                return answer
            assert answer.get("retry", response.status >= 500), answer
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        time.sleep(0.05)
    raise TimeoutError(f"{method} {path}")


def send_all(index):
    chance = random.Random(index)
    lane = call("POST", "/v1/lanes", {"agent": "meter", "sender": f"admin/{index}"}, {"Idempotency-Key": os.urandom(8).hex()})
    outcomes = collections.Counter()
    number = lane["next"]
    while number <= MESSAGES:
        if index == 0 and victims and number > MESSAGES // (len(victims) + 1):
            os.kill(int(victims.pop()), signal.SIGKILL)
        batch = [
            {"kind": "Reading", "value": {"number": n, "hopTo": chance.choice(hosts) if n % 10 == 0 else None}}
            for n in range(number, min(number + chance.choice([1, 1, 8]), MESSAGES + 1))
        ]
        # A second attempt is what a sender does whose first answer was lost.
        for attempt in range(chance.choice([1, 1, 2])):
            path = f"/v1/lanes/{lane['id']}/messages"
            if len(batch) == 1:
                receipts = [call("PUT", f"{path}/{number}", batch[0])]
            else:
                receipts = call("POST", path, {"first": number, "messages": batch})["receipts"]
            assert [receipt["number"] for receipt in receipts] == list(range(number, number + len(batch))), receipts
            assert attempt == 0 or all(receipt["outcome"] == "duplicate" for receipt in receipts), receipts
            outcomes.update(receipt["outcome"] for receipt in receipts)
        number += len(batch)
    return outcomes


call("POST", "/v1/agents", {"name": "meter", "type": "Meter"})
with ThreadPoolExecutor(SENDERS) as pool:
    total = sum(pool.map(send_all, range(SENDERS)), collections.Counter())
state = call("GET", "/v1/agents/meter/state")
for sender in range(SENDERS):
    applied = state["values"][f"@admin/{sender}"]["value"]
    assert applied == list(range(1, MESSAGES + 1)), applied
assert not victims and total["duplicate"] and state["location"]["incarnation"] > 1, (victims, total, state["location"])
print(f"{SENDERS * MESSAGES} messages applied once and in order; receipts: {dict(total)}; {state['location']}")
