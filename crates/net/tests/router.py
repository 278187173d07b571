#!/usr/bin/env python3
"""A router's service that grants only permanent mappings. Each is a file in the folder given.

Usage: router.py ADDRESS FOLDER [HABIT]

It speaks UPnP. If `vague`, it refuses a lease as an invalid argument. If `idle-first`, it lists a
connection that is down before the one in use. If `nat-pmp`, it speaks only that, and grants leases of 4 s.
"""

import socket
import struct
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from xml.etree import ElementTree

ADDRESS, FOLDER = sys.argv[1], Path(sys.argv[2])
HABIT = sys.argv[3] if sys.argv[3:] else "plain"
PORT = 5000
NAME = ["NewRemoteHost", "NewExternalPort", "NewProtocol"]
TERMS = [
    "NewInternalPort",
    "NewInternalClient",
    "NewEnabled",
    "NewPortMappingDescription",
    "NewLeaseDuration",
]


def action(name: str, arguments: list[str]) -> str:
    listed = "".join(f"<argument><name>{it}</name><direction>in</direction></argument>" for it in arguments)
    return f"<action><name>{name}</name><argumentList>{listed}</argumentList></action>"


def service(kind: str, path: str) -> str:
    return (
        f"<service><serviceType>urn:schemas-upnp-org:service:WAN{kind}Connection:1</serviceType>"
        f"<SCPDURL>/actions</SCPDURL><controlURL>{path}</controlURL></service>"
    )


SERVICES = service("PPP", "/idle") * (HABIT == "idle-first") + service("IP", "/control")
PAGES = {
    "/": f'<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>{SERVICES}</serviceList>'
    "</device></root>",
    "/actions": f"<scpd><actionList>{action('AddPortMapping', NAME + TERMS)}"
    f"{action('DeletePortMapping', NAME)}</actionList></scpd>",
}


class Handler(BaseHTTPRequestHandler):
    def answer(self, status: int, body: str) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def refuse(self, code: int) -> None:
        error = f"<UPnPError><errorCode>{code}</errorCode><errorDescription>no</errorDescription></UPnPError>"
        self.answer(500, f"<Envelope><Body><Fault><detail>{error}</detail></Fault></Body></Envelope>")

    def do_GET(self) -> None:
        self.answer(200, PAGES[self.path])

    def do_POST(self) -> None:
        call = ElementTree.fromstring(self.rfile.read(int(self.headers["Content-Length"])).strip())[0][0]
        name, given = call.tag.rpartition("}")[2], {it.tag: it.text or "" for it in call}
        mapping, said = FOLDER / f"{given.get('NewProtocol')}-{given.get('NewExternalPort')}", ""
        if self.path == "/idle":
            pass
        elif name == "GetExternalIPAddress":
            said = "<NewExternalIPAddress>192.0.2.1</NewExternalIPAddress>"
        elif name == "DeletePortMapping":
            mapping.unlink()
        elif given["NewLeaseDuration"] != "0":
            return self.refuse(402 if HABIT == "vague" else 725)
        elif mapping.exists() and mapping.read_text() != given["NewInternalClient"]:
            return self.refuse(718)
        else:
            mapping.write_text(given["NewInternalClient"])
        return self.answer(200, f"<Envelope><Body><{name}Response>{said}</{name}Response></Body></Envelope>")


def answer_searches() -> None:
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("", 1900))
    group = socket.inet_aton("239.255.255.250") + socket.inet_aton(ADDRESS)
    listener.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group)
    while True:
        _, searcher = listener.recvfrom(2048)
        listener.sendto(f"HTTP/1.1 200 OK\r\nLOCATION: http://{ADDRESS}:{PORT}/\r\n\r\n".encode(), searcher)


def answer_nat_pmp() -> None:
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind((ADDRESS, 5351))
    while True:
        request, client = listener.recvfrom(2048)
        version, kind, _, inner, outer, lease = struct.unpack_from("!BBHHHI", request)
        if version != 0:
            listener.sendto(struct.pack("!BBHI", 0, 128 + kind, 1, 0), client)
            continue
        names = (FOLDER / f"{'UDP' if kind == 1 else 'TCP'}-{port}" for port in range(inner, 65536))
        mapping = next(it for it in names if not it.exists() or it.read_text() == client[0])
        if lease:
            mapping.write_text(client[0])
            outer = int(mapping.name[4:])
        else:
            mapping.unlink()
        listener.sendto(struct.pack("!BBHIHHI", 0, 128 + kind, 0, 0, inner, outer, min(lease, 4)), client)


threading.Thread(target=answer_nat_pmp if HABIT == "nat-pmp" else answer_searches, daemon=True).start()
HTTPServer((ADDRESS, PORT), Handler).serve_forever()
