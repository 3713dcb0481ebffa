#include "rootfs/import/packer.h"

#include <fmt/format.h>

#include "base/error.h"
#include "rootfs/import/config.h"
#include "rootfs/import/flat_tree.h"
#include "rootfs/import/folder_walk.h"
#include "rootfs/import/manifest.h"
#include "rootfs/import/pack_writer.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

std::string text_or_empty(const char* text) { return text != nullptr ? text : ""; }

uint32_t checked_id(int64_t id) {
  if (id < 0 || id >= UINT32_MAX) {
    throw InputError(fmt::format("its owner {} is not one that Linux can have", id));
  }
  return id;
}

// `umoci insert` ends a layer with the last byte of its last file, and Docker takes that. Only a digest can then tell
// whether the layer was cut short.
Stream padded_to_a_record(Stream input) {
  static constexpr std::array<uint8_t, 512> kRecord{};
  return [input = std::move(input), size = uint64_t{0}]() mutable {
    ByteView piece = input();
    piece = piece.empty() ? ByteView(kRecord).first(-size % kRecord.size()) : piece;
    size += piece.size();
    return piece;
  };
}

template <class Work>
void blame(const std::string& name, Work work) try {
  work();
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", name.substr(0, NAME_MAX), error.what()));
}

class Packer {
 public:
  explicit Packer(const fs::path& file) : writer_(file) {}

  ContentId pack_layers(const Parts& parts, const Manifest& manifest) {
    const std::string config = read_checked_document(parts, manifest.config);
    const std::vector<std::string> digests = parse_config(config).layer_digests;
    if (!digests.empty() && digests.size() != manifest.layers.size()) {
      throw InputError(fmt::format("it is damaged: it has {} layers, and its configuration lists {}",
                                   manifest.layers.size(), digests.size()));
    }
    for (size_t index = 0; index < manifest.layers.size(); ++index) {
      const Blob& layer = manifest.layers[index];
      try {
        add_layer(parts.open(layer.part), layer.digest, digests.empty() ? "" : digests[index]);
      } catch (const InputError& error) {
        throw InputError(
            fmt::format("layer {} of {} ({}): {}", index + 1, manifest.layers.size(), layer.part, error.what()));
      }
    }
    return writer_.finish(tree_.index(), config);
  }

  // Without root, one can unpack a tree only as one's own. So what the folder's owner has counts as root's.
  ContentId pack_folder(const fs::path& folder) {
    const struct stat top = status_of(folder);
    std::map<std::pair<dev_t, ino_t>, std::string> linked;
    walk_folder(folder, [&](const std::string& name, const struct stat& status) {
      blame(name, [&] {
        if (!S_ISDIR(status.st_mode) && status.st_nlink > 1) {
          if (const auto [first, is_first] = linked.try_emplace({status.st_dev, status.st_ino}, name); !is_first) {
            return tree_.add_hard_link(name, first->second);
          }
        }
        add(name,
            {.mode = status.st_mode,
             .uid = status.st_uid == top.st_uid ? 0 : status.st_uid,
             .gid = status.st_gid == top.st_gid ? 0 : status.st_gid,
             .size = static_cast<uint64_t>(status.st_size),
             .modified = status.st_mtime},
            S_ISREG(status.st_mode) ? stream_of(folder / name) : Stream{},
            S_ISLNK(status.st_mode) ? fs::read_symlink(folder / name) : "");
      });
    });
    return writer_.finish(tree_.index(), "{}");
  }

 private:
  void add_layer(Stream stored, const std::string& stored_digest, const std::string& plain_digest) {
    DigestCheck as_stored(stored_digest, std::move(stored));
    const auto unpacker = Unpacker::of_compressed(as_stored.stream());
    DigestCheck plain(plain_digest == stored_digest ? "" : plain_digest, unpacker->contents());
    const bool has_digest = !stored_digest.empty() || !plain_digest.empty();
    const auto tar = Unpacker::of_tar(has_digest ? padded_to_a_record(plain.stream()) : plain.stream());
    tree_.begin_layer();
    while (archive_entry* member = tar->next()) {
      add_member(member, tar->contents());
    }
    plain.finish();
    as_stored.finish();
  }

  void add_member(archive_entry* member, const Stream& contents) {
    const std::string name = text_or_empty(archive_entry_pathname(member));
    blame(name, [&] {
      if (tree_.apply_if_whiteout(name)) {
        return;
      }
      if (const char* existing = archive_entry_hardlink(member)) {
        return tree_.add_hard_link(name, existing);
      }
      add(name,
          {.mode = archive_entry_mode(member),
           .uid = checked_id(archive_entry_uid(member)),
           .gid = checked_id(archive_entry_gid(member)),
           .size = static_cast<uint64_t>(archive_entry_size(member)),
           .modified = archive_entry_mtime(member)},
          contents, text_or_empty(archive_entry_symlink(member)));
    });
  }

  void add(const std::string& name, Entry facts, const Stream& contents, std::string link_target) {
    // These would be the host's devices, or sockets on which nothing listens.
    if (!S_ISREG(facts.mode) && !S_ISDIR(facts.mode) && !S_ISLNK(facts.mode) && !S_ISFIFO(facts.mode)) {
      return;
    }
    facts.mode |= S_ISLNK(facts.mode) ? ACCESSPERMS : 0;
    facts.size = S_ISREG(facts.mode) ? facts.size : 0;
    if (S_ISREG(facts.mode)) {
      writer_.add_contents(contents, facts);
    }
    tree_.add(name, facts, std::move(link_target));
  }

  PackWriter writer_;
  FlatTree tree_;
};

}  // namespace

ContentId pack_image(const Origin& origin, const fs::path& file, const fs::path& scratch) {
  Parts parts(origin.path);
  if (has_manifests(parts)) {
    const Manifest manifest = choose_manifest(read_manifests(parts), origin.name);
    parts.prepare_to_open(scratch);
    return Packer(file).pack_layers(parts, manifest);
  }
  if (!fs::is_directory(origin.path)) {
    throw InputError(
        "it has neither manifest.json nor oci-layout, so it is not from `docker save` and is no OCI archive; if it "
        "holds a root file system, unpack it and name the folder");
  }
  if (!origin.name.empty()) {
    throw InputError(fmt::format("it is a root file system, so it holds no image '{}'", origin.name));
  }
  return Packer(file).pack_folder(origin.path);
}

}  // namespace simclock::rootfs
