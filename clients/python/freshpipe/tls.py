"""Verification of nodes by a cluster's ca.pem, which also lists the revoked ones."""

import os
import re
import ssl
from pathlib import Path
from typing import Any


def create_ssl_context(ca_file: str | os.PathLike[str]) -> ssl.SSLContext:
    """Returns a context that trusts the authorities in `ca_file`, except for its revoked subjects."""
    context = ssl.create_default_context(cafile=os.fspath(ca_file))
    text = Path(ca_file).read_text(encoding="utf-8", errors="replace")
    revoked_subjects = set(re.findall(r"^# revoked: (\S+)", text, re.MULTILINE))

    class RevocationCheckingSocket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            certificate: Any = self.getpeercert()
            names = dict(pair for name in certificate["subject"] for pair in name)
            subject = f"CN={names.get('commonName')},O={names.get('organizationName')}"
            if subject in revoked_subjects:
                raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, f"ca_file revokes {subject}")

    context.sslsocket_class = RevocationCheckingSocket
    return context
