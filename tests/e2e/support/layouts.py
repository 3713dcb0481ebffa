"""Writes OCI layouts blob by blob, for what umoci and skopeo will not write."""

import hashlib
import json

from support.images import busybox_layer, file, tar_of

OCI = "application/vnd.oci."
FULL_NAME, REFERENCE = "io.containerd.image.name", "org.opencontainers.image.ref.name"


def digest_of(contents):
    return "sha256:" + hashlib.sha256(contents).hexdigest()


class Layout:
    def __init__(self, path):
        self.path = path
        (path / "blobs/sha256").mkdir(parents=True, exist_ok=True)
        (path / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')

    def blob(self, media_type, contents):
        contents = contents if isinstance(contents, bytes) else json.dumps(contents).encode()
        (self.path / "blobs" / digest_of(contents).replace(":", "/")).write_bytes(contents)
        return {"mediaType": media_type, "digest": digest_of(contents), "size": len(contents)}

    def manifest(self, config, layers, **more):
        return self.blob(
            OCI + "image.manifest.v1+json", {"schemaVersion": 2, "config": config, "layers": layers, **more}
        )

    def image(self, *tars, pack=bytes, layer_type=OCI + "image.layer.v1.tar", **platform):
        """Busybox, and these layers over it."""
        tars = [tar_of(busybox_layer()), *tars]
        config = {"os": "linux", "architecture": "amd64", "rootfs": {"diff_ids": [*map(digest_of, tars)]}, **platform}
        layers = [self.blob(layer_type, pack(tar)) for tar in tars]
        return self.manifest(self.blob(OCI + "image.config.v1+json", config), layers)

    def saying(self, word, **keys):
        """An image whose file /word holds this."""
        return self.image(tar_of([file("word", word)]), **keys)

    def inner_index(self, *descriptors):
        return self.blob(OCI + "image.index.v1+json", {"schemaVersion": 2, "manifests": descriptors})

    def list(self, *descriptors):
        (self.path / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": descriptors}))
        return self.path
