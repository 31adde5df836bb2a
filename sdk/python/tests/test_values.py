import hashlib
import pickle
import random
import traceback
from decimal import Decimal

import pytest
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils

import cuvane
from cuvane._chains.message import decode_message
from cuvane._chains.solana import SolanaAccount, TransferOptions
from cuvane._crypto import secp256k1
from cuvane._crypto.base58 import decode_key, encode_key
from cuvane._crypto.keccak import compute_sponge, hash_keccak
from cuvane._values import create_intent, parse_address
from cuvane._x402.seller import is_public_address
from support.cluster import PAYEES, SECOND_PAYEES, generate_key_file


def test_keccak_differs_from_sha3_only_in_its_padding(monkeypatch):
    assert hash_keccak(b"").hex() == "c5d2460186f7233c927e7db2dcc703c0e500b653ca82273b7bfad8045d85a470"
    for size in range(300):
        data = random.Random(size).randbytes(size)
        assert compute_sponge(data, 6) == hashlib.sha3_256(data).digest()
        assert compute_sponge(data, 1) == hash_keccak(data)
    monkeypatch.setattr(hashlib, "new", lambda _name, data, create=hashlib.new: create("an older OpenSSL", data))
    assert hash_keccak(b"").hex().startswith("c5d24601")


def test_base58_keeps_leading_zeros():
    for zero_count in range(33):
        key = bytes(zero_count) + random.Random(zero_count).randbytes(32 - zero_count)
        assert decode_key(encode_key(key)) == key


@pytest.mark.parametrize("seed", range(8))
def test_base_signature_needs_the_low_s_and_the_right_recovery_id(seed):
    generator, order = random.Random(seed), secp256k1._ORDER
    secret, nonce, digest = generator.randrange(order), generator.randrange(order), generator.randbytes(32)
    key, commitment = (ec.derive_private_key(scalar, ec.SECP256K1()).public_key() for scalar in (secret, nonce))
    r, parity = commitment.public_numbers().x, commitment.public_numbers().y % 2
    s = (int.from_bytes(digest) + r * secret) * pow(nonce, -1, order) % order
    s, parity = (order - s, 1 - parity) if s > order // 2 else (s, parity)
    key.verify(utils.encode_dss_signature(r, s), digest, ec.ECDSA(utils.Prehashed(hashes.SHA256())))
    point = key.public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)
    verifier = secp256k1.AddressVerifier(hash_keccak(point[1:])[12:])

    def encode_signature(r, s, recovery_id):
        return r.to_bytes(32) + s.to_bytes(32) + bytes([recovery_id])

    valid = encode_signature(r, s, parity)
    invalid = [
        (r, s, 1 - parity),
        (r, order - s, 1 - parity),
        (r, s, parity + 27),
        (r + 1, s, parity),
        (0, s, 0),
        (r, 0, 0),
    ]
    for _ in "before the key is known", "after it is known":
        assert not any(verifier.verify_signature(digest, encode_signature(*fields)) for fields in invalid)
        assert not any(verifier.verify_signature(digest, signature) for signature in (b"", valid[:64], valid + b"\0"))
        assert not verifier.verify_signature(digest[::-1], valid)
        assert verifier.verify_signature(digest, valid)
    assert not secp256k1.AddressVerifier(bytes(20)).verify_signature(digest, valid)


def test_mutated_message_is_decoded_or_raises_value_error():
    account, generator = SolanaAccount(PAYEES["solana"], "mainnet"), random.Random(1)
    intent = cuvane.Intent(SECOND_PAYEES["solana"], "1")
    valid = account.build_transfer("order", intent, account.mint, TransferOptions(memo="m" * 200))
    assert decode_message(valid).instructions[-1].data == b"m" * 200
    rejected_count = 0
    for _ in range(5000):
        message = bytearray(valid)
        for _ in range(3):
            message[generator.choice([0, generator.randrange(len(valid))])] = generator.choice([1, 0x80, 0x81, 0xFF])
        try:
            account.check_transfer(bytes(message), intent)
        except ValueError:
            rejected_count += 1
    assert 0 < rejected_count < 5000


@pytest.mark.parametrize(
    ("amount", "units"),
    [
        ("12.5", 12_500_000),
        ("0.000001", 1),
        (Decimal("1E+2"), 10**8),
        (Decimal("0.10000000"), 100_000),
        ("007", 7 * 10**6),
    ],
)
def test_valid_amount(amount, units):
    assert cuvane.parse_amount(amount) == cuvane.parse_amount(cuvane.format_amount(units)) == units


@pytest.mark.parametrize(
    "amount",
    [
        12.5,
        12,
        None,
        "",
        "1.",
        "-1",
        "1e3",
        "1,50",
        "1\n",
        "\u0661",
        "0.0000001",
        "0",
        "9" * 14,
        *map(Decimal, ["NaN", "-1", "1E-7", "1E+999999"]),
    ],
)
def test_invalid_amount(amount):
    with pytest.raises((ValueError, TypeError), match="amount"):
        create_intent("base", PAYEES["base"], amount, "")


def test_addresses():
    address = PAYEES["base"]
    assert parse_address(address.lower()) == parse_address("0x" + address[2:].upper()) == ("base", address)
    for invalid in address.replace("A", "a", 1), address[:-1], address + "\n", PAYEES["solana"][:-2], "", None:
        with pytest.raises(ValueError, match="address"):
            parse_address(invalid)
    with pytest.raises(ValueError, match="not on chain solana"):
        create_intent("solana", address, "1", "")


def test_key_file_as_editors_save_it(tmp_path):
    path = tmp_path / "agent.pem"
    key, pem = generate_key_file(path), path.read_bytes()
    for variant in pem.replace(b"\n", b"\r\n"), b"\xef\xbb\xbf" + pem, pem.strip(), b"comment\n" + pem:
        assert cuvane.parse_key(variant).public_key == key.public_key
    path.write_text(key.public_key)
    with pytest.raises(ValueError, match=r"agent\.pem.*PKCS#8"):
        cuvane.load_key(path)


def test_errors_survive_pickling():
    problem = {"status": 429, "code": "quota_exceeded", "detail": "too many"}
    for error in cuvane.QuotaError(problem, 3), cuvane.OutcomeUnknownError("timeout", is_access_revoked=True):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_public_addresses():
    assert all(map(is_public_address, ["93.184.215.14", "2606:2800:21f::1", "::ffff:93.184.215.14"]))
    private = [
        "127.0.0.1",
        "0.0.0.0",
        "10.0.0.1",
        "100.64.0.1",
        "169.254.1.1",
        "224.0.0.1",
        "::1",
        "fd00::1",
        "fec0::1",
    ]
    assert not any(map(is_public_address, [*private, "::ffff:10.0.0.1", "64:ff9b::a00:1", "2002:a00:1::", "::a00:1"]))


def test_key_that_is_given_as_a_path_is_not_quoted(tmp_path):
    generate_key_file(tmp_path / "agent.pem")
    pem = (tmp_path / "agent.pem").read_text()
    for value in pem, pem.encode(), pem.replace("\n", "\\n"):
        with pytest.raises(ValueError, match="parse_key") as failure:
            cuvane.load_key(value)
        assert pem.split("\n")[1] not in "".join(traceback.format_exception(failure.value))


def test_relay_shows_no_credentials():
    assert "secret" not in repr(cuvane.Relay("https://agent:secret@relay.test/secret"))
