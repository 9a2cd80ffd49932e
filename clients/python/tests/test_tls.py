import socket
import ssl
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from freshpipe import Client


class RevokedCertificateTest(unittest.TestCase):
    def test_refuses_a_verified_certificate_whose_subject_the_ca_file_revokes(self) -> None:
        subject = ((("organizationName", "test"),), (("commonName", "node-4"),))
        with (
            tempfile.TemporaryDirectory() as directory,
            socket.create_server(("127.0.0.1", 0)) as listener,
            mock.patch.object(ssl.SSLContext, "load_verify_locations"),
            mock.patch.object(ssl.SSLSocket, "do_handshake"),
            mock.patch.object(ssl.SSLSocket, "getpeercert", return_value={"subject": subject}),
            mock.patch.object(ssl.SSLSocket, "sendall", side_effect=AssertionError("sent a request")),
        ):
            ca_file = Path(directory, "ca.pem")
            ca_file.write_text("# revoked: CN=node-4,O=test\n")
            url = f"https://127.0.0.1:{listener.getsockname()[1]}"
            with (
                Client(url, ca_file=ca_file, auth_token="secret") as client,
                self.assertRaisesRegex(ssl.SSLCertVerificationError, "revokes CN=node-4,O=test"),
            ):
                client.write_events("payments", [{}])
