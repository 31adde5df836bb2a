"""A pinned cluster's first manifest with its verified successors. It is the root of all that the SDK verifies."""

import hashlib
from functools import lru_cache

from cuvane._errors import ManifestConflictError
from cuvane._text import Document, decode_base64, describe_error
from cuvane._trust.certificate import verify_certificate
from cuvane._trust.manifest import Manifest, parse_manifest

ManifestChain = tuple[Manifest, ...]


def verify_chain(cluster_id: str, description: Document) -> ManifestChain:
    """Raises an error unless the chain starts with the manifest of `cluster_id`, and every certificate is valid."""
    return _verify_encodings(cluster_id, description["manifest"], tuple(description.get("successors") or ()))


@lru_cache(maxsize=4)  # All honest nodes send the same chain.
def _verify_encodings(cluster_id: str, first: str, certificates: tuple[str, ...]) -> ManifestChain:
    encoding = decode_base64(first)
    if (actual_id := hashlib.sha256(encoding).hexdigest()) != cluster_id:
        raise ValueError(f"the node's manifest has cluster ID {actual_id}, expected {cluster_id}")
    chain = [parse_manifest(encoding)]
    if chain[0].epoch != 0:
        raise ValueError(f"the manifest is of epoch {chain[0].epoch}: expected the cluster's first manifest")
    for certificate in certificates:
        try:
            chain.append(verify_certificate(chain, decode_base64(certificate)))
        except (ValueError, TypeError, KeyError, AttributeError) as error:
            raise ValueError(f"successor of epoch {chain[-1].epoch}: {describe_error(error)}") from error
    return tuple(chain)


def merge_chains(known: ManifestChain, offered: ManifestChain) -> ManifestChain:
    """Returns the chain that extends the other. Any other pair is a conflict, however long either is."""
    for first, second in zip(known, offered, strict=False):
        if first.hash != second.hash:
            raise ManifestConflictError(
                f"manifest conflict: epoch {first.epoch} has the manifests {first.hash} and {second.hash}"
            )
    return max(known, offered, key=len)


def check_pin(chain: ManifestChain, pinned_hash: str) -> None:
    if all(manifest.hash != pinned_hash for manifest in chain):
        actual = f"manifest {chain[-1].hash} of epoch {chain[-1].epoch}"
        raise ValueError(f"the node's chain lacks the pinned manifest {pinned_hash}: it ends with {actual}")
