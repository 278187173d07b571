#!/usr/bin/env python3
"""A router's UPnP service that grants only permanent mappings. Each is a file in the folder given.

Usage: router.py ADDRESS FOLDER
"""

import socket
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from xml.etree import ElementTree

ADDRESS, FOLDER = sys.argv[1], Path(sys.argv[2])
PORT = 5000
SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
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


PAGES = {
    "/": f"<root><device><serviceList><service><serviceType>{SERVICE}</serviceType>"
    "<SCPDURL>/actions</SCPDURL><controlURL>/control</controlURL></service></serviceList></device></root>",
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
        mapping = FOLDER / f"{given['NewProtocol']}-{given['NewExternalPort']}"
        if name == "DeletePortMapping":
            mapping.unlink()
        elif given["NewLeaseDuration"] != "0":
            return self.refuse(725)
        elif mapping.exists() and mapping.read_text() != given["NewInternalClient"]:
            return self.refuse(718)
        else:
            mapping.write_text(given["NewInternalClient"])
        return self.answer(200, f"<Envelope><Body><{name}Response/></Body></Envelope>")


def answer_searches() -> None:
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("", 1900))
    group = socket.inet_aton("239.255.255.250") + socket.inet_aton(ADDRESS)
    listener.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group)
    while True:
        _, searcher = listener.recvfrom(2048)
        listener.sendto(f"HTTP/1.1 200 OK\r\nLOCATION: http://{ADDRESS}:{PORT}/\r\n\r\n".encode(), searcher)


threading.Thread(target=answer_searches, daemon=True).start()
HTTPServer((ADDRESS, PORT), Handler).serve_forever()
