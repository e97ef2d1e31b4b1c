"""TLS whose trust comes from the run file.

The run has its own certificate authority, whose key every peer derives from the secret. A client holds only the
authority's certificate. Addresses are not known when a run is created, so a peer signs a certificate for the
address, or the name, at which it has just been called. Keys and signatures are deterministic: a restarted peer shows
the same certificate, and a browser's exception for it still holds. Dates are fixed, so a wrong clock breaks nothing.
"""

import contextlib
import datetime
import functools
import hashlib
import hmac
import ipaddress
import os
import re
import ssl
from collections.abc import Iterator

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from evoring.web.access import PEER_NAME

_CONTEXTS_KEPT = 16
_HOST_NAME = re.compile(r"[A-Za-z0-9_.-]{1,253}")
_CURVE = ec.SECP256R1()  # browsers accept no Ed25519 certificates
_PEM = serialization.Encoding.PEM


def certificate_for(secret: str, run_id: str) -> str:
    """The PEM certificate that clients of this run trust."""
    return Authority(secret, run_id).certificate.public_bytes(_PEM).decode()


class Authority:
    """Signs the certificates of one run."""

    def __init__(self, secret: str, run_id: str) -> None:
        run_id = run_id.partition(".")[0]  # see `Run.rescorings`
        self._key = _derive_key(secret, f"authority {run_id}")
        self._peer_key = _derive_key(secret, f"peer {run_id}")
        self._name = _name(f"evoring run {run_id}")
        self._context = functools.lru_cache(_CONTEXTS_KEPT)(self._make_context)

    @property
    def certificate(self) -> x509.Certificate:
        builder = self._builder(self._name, self._key, "authority")
        builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        return self._sign(builder.add_extension(_usage(signs_certificates=True), critical=True))

    def server_context(self, local_ip: str) -> ssl.SSLContext:
        """For a connection that arrived at `local_ip`."""
        return self._context(x509.IPAddress(ipaddress.ip_address(local_ip.removeprefix("::ffff:").partition("%")[0])))

    def _answer_to_name(self, connection: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object) -> None:
        if name is not None and name != PEER_NAME and _HOST_NAME.fullmatch(name):
            connection.context = self._context(x509.DNSName(name))

    def _make_context(self, called: x509.GeneralName) -> ssl.SSLContext:
        builder = (
            self._builder(_name("evoring peer"), self._peer_key, f"peer {called.value}")
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(_usage(signs_certificates=False), critical=True)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
            .add_extension(x509.SubjectAlternativeName([called, x509.DNSName(PEER_NAME)]), critical=False)
        )
        key = self._peer_key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.num_tickets = 0  # a ticket would be good at one peer until it restarts: not worth its cost
        context.sni_callback = self._answer_to_name
        with _as_path(self._sign(builder).public_bytes(_PEM)) as certificate_path, _as_path(key) as key_path:
            context.load_cert_chain(certificate_path, key_path)
        return context

    def _builder(self, subject: x509.Name, key: ec.EllipticCurvePrivateKey, label: str) -> x509.CertificateBuilder:
        return (
            x509.CertificateBuilder()
            .subject_name(subject)
            .issuer_name(self._name)
            .public_key(key.public_key())
            .serial_number(int.from_bytes(hashlib.sha256(label.encode()).digest()[:16]))
            .not_valid_before(datetime.datetime(1970, 1, 2))
            .not_valid_after(datetime.datetime(9999, 12, 31, 23, 59, 59))
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
        )

    def _sign(self, builder: x509.CertificateBuilder) -> x509.Certificate:
        return builder.sign(self._key, hashes.SHA256(), ecdsa_deterministic=True)


def _derive_key(secret: str, purpose: str) -> ec.EllipticCurvePrivateKey:
    # 512 bits reduced to 256 leave no bias worth naming.
    material = hmac.digest(secret.encode(), f"evoring tls 1 {purpose}".encode(), "sha512")
    return ec.derive_private_key(int.from_bytes(material) % (_CURVE.group_order - 1) + 1, _CURVE)


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text.encode("ascii", "replace").decode()[:64])])


def _usage(*, signs_certificates: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=not signs_certificates,
        key_cert_sign=signs_certificates,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )


@contextlib.contextmanager
def _as_path(data: bytes) -> Iterator[str]:
    """The ssl module loads only from paths. A pipe keeps the key off the disk, and works when the disk is full."""
    read_end, write_end = os.pipe()
    with open(read_end, "rb"):
        with open(write_end, "wb") as pipe:
            pipe.write(data)
        yield f"/dev/fd/{read_end}"
