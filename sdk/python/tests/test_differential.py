"""Compares the SDK's own cryptography and encodings with the Go code, on seeded inputs."""

import hashlib
import itertools
import json
import random

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

import cuvane
from cuvane._chains import base
from cuvane._crypto import ed25519, secp256k1
from cuvane._crypto.base58 import encode_key
from cuvane._crypto.keccak import compute_sponge, hash_keccak
from cuvane._text import encode_base64
from cuvane._values import create_intent, format_amount, parse_address
from support.cluster import PACKAGE_DIRECTORY, run_program
from support.servers import OFFERS

NOISE = [*"0159.-+e_ ,lOIxXaF\n\0", "\u0663", "\uff11", "\u212a", ""]


@pytest.fixture(scope="module")
def ask_go(tmp_path_factory):
    executable = tmp_path_factory.mktemp("oracle") / "oracle"
    run_program("go", "build", "-o", executable, "tests/support/oracle.go", cwd=PACKAGE_DIRECTORY)

    def send_queries(kind, queries):
        encoding = json.dumps([{"kind": kind, **query} for query in queries], default=encode_base64)
        return json.loads(run_program(executable, input=encoding))

    return send_queries


@pytest.fixture
def generator():
    return random.Random(1)


def mutate_text(generator, text):
    index = generator.randrange(len(text) + 1)
    return text[:index] + generator.choice(NOISE) + text[index + generator.randrange(2) :]


def check_parser(ask_go, generator, kind, parse_text, texts):
    def parse_or_reject(text):
        try:
            return parse_text(text)
        except ValueError:
            return None

    texts += [mutate_text(generator, text) for text in 4 * texts]
    expected = ask_go(kind, [{"text": text} for text in texts])
    assert [(text, parse_or_reject(text)) for text in texts] == list(zip(texts, expected, strict=True))
    assert 0.1 < expected.count(None) / len(texts) < 0.9


def test_amounts(ask_go, generator):
    units = [generator.getrandbits(generator.randrange(70)) for _ in range(500)] + [2**64 - 1, 2**64]
    texts = [text for value in units for text in (format_amount(value), format_amount(value).rstrip("0"), str(value))]
    check_parser(ask_go, generator, "amount", lambda text: format_amount(cuvane.parse_amount(text)), texts)


def test_addresses(ask_go, generator):
    texts = []
    for _ in range(300):
        key = generator.randbytes(generator.randrange(33)).rjust(generator.choice([31, 32, 32, 33]), b"\0")
        digits = generator.randbytes(20).hex()
        texts += [encode_key(key), "0x" + digits, "0X" + digits.upper(), parse_address("0x" + digits)[1]]
    check_parser(ask_go, generator, "address", lambda text: parse_address(text)[1], texts)


def test_keccak(ask_go, generator):
    messages = [generator.randbytes(size) for size in range(420)]
    expected = ask_go("keccak", [{"message": message} for message in messages])
    assert [compute_sponge(message, 1).hex() for message in messages] == expected
    assert [hash_keccak(message).hex() for message in messages] == expected


def encode_point(point):
    x, y = (coordinate * pow(point[2], -1, ed25519._P) % ed25519._P for coordinate in point[:2])
    return (y | (x & 1) << 255).to_bytes(32, "little")


def test_ed25519_with_torsion_and_noncanonical_encodings(ask_go, generator):
    base_point, order = ed25519._decode_point(b"\x58" + 31 * b"\x66"), ed25519._ORDER
    torsion_point = ed25519._decode_point(
        bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
    )
    torsion = [ed25519._multiply_point(index, torsion_point) for index in range(8)]
    small = {encode_point(point) for point in torsion}
    small |= {
        (y | sign << 255).to_bytes(32, "little") for y in (1, *range(2**255 - 20, 2**255 - 14)) for sign in (0, 1)
    }
    cases = [(key, b"m", commitment + bytes(32)) for key, commitment in itertools.product(sorted(small), repeat=2)]
    for offsets in itertools.product(torsion, repeat=2):
        secret, nonce, message = generator.randrange(order), generator.randrange(order), generator.randbytes(9)
        key, commitment = (
            encode_point(ed25519._add_points(ed25519._multiply_point(scalar, base_point), offset))
            for scalar, offset in zip((secret, nonce), offsets, strict=True)
        )
        challenge = int.from_bytes(hashlib.sha512(commitment + key + message).digest(), "little")
        response = (nonce + challenge * secret) % order
        responses = response, response + order, response ^ 1 << generator.randrange(256)
        cases += [(key, message, commitment + value.to_bytes(32, "little")) for value in responses]
    expected = ask_go("ed25519", [dict(zip(("key", "message", "signature"), case, strict=True)) for case in cases])
    for case, verdicts in zip(cases, expected, strict=True):
        # Go checks the key with each signature, and the SDK when it parses a manifest.
        is_valid_key = ed25519.is_valid_public_key(case[0])
        actual = [ed25519.verify_strict(*case), is_valid_key and ed25519.verify_zip215(*case), is_valid_key]
        assert actual == verdicts, case
    assert {(strict, lenient) for strict, lenient, is_valid_key in expected if is_valid_key} == {
        (True, True),
        (False, True),
        (False, False),
    }


def test_base_signatures(ask_go, generator):
    token, order, cases = base.TokenDomain("USD Coin", "2", 8453, OFFERS["base"]["asset"]), secp256k1._ORDER, []
    for index in range(40):
        secret = generator.randrange(1, order)
        point = ec.derive_private_key(secret, ec.SECP256K1()).public_key().public_numbers()
        address = parse_address("0x" + hash_keccak(point.x.to_bytes(32) + point.y.to_bytes(32))[12:].hex())[1]
        account = base.BaseAccount(address, token)
        intent = create_intent("base", "0x" + generator.randbytes(20).hex(), format_amount(1 << index), "")
        message = account.build_authorization(f"order-{index}", intent, generator.getrandbits(32))
        words = base._encode_words(*base.decode_authorization(message))
        digest = int.from_bytes(
            hash_keccak(b"\x19\x01" + base._hash_domain(token) + hash_keccak(base._TYPE_HASH + words))
        )
        nonce = generator.randrange(1, order)
        r = ec.derive_private_key(nonce, ec.SECP256K1()).public_key().public_numbers().x
        s = (digest + r * secret) * pow(nonce, -1, order) % order
        pairs = (r, s), (r, order - s), (r, 0), (0, s), (order, s), (r ^ 1 << index, s), (r, s ^ 1 << index)
        signatures = [r.to_bytes(32) + s.to_bytes(32) + bytes([v]) for r, s in pairs for v in (0, 1, 2, 27)]
        cases += [(account, message, signature) for signature in generator.sample(2 * signatures, 2 * len(signatures))]
    queries = [{"text": account.address, "message": message, "signature": value} for account, message, value in cases]
    expected = ask_go("base", queries)
    assert [account.verify_signature(message, signature) for account, message, signature in cases] == expected
    assert expected.count(True) == 2 * 40
