#include "rootfs/import/packer.h"

#include <fmt/format.h>

#include "base/crypto/file_speller.h"
#include "base/error.h"
#include "rootfs/import/config.h"
#include "rootfs/import/flat_tree.h"
#include "rootfs/import/folder_walk.h"
#include "rootfs/import/manifest_choice.h"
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

// With an ACL, Linux shows its mask as the group's bits. libarchive puts the owning group's entry there.
uint32_t mode_of(archive_entry* header) {
  constexpr int kGroupShift = 3;
  const uint32_t mode = archive_entry_mode(header);
  archive_entry_acl_reset(header, ARCHIVE_ENTRY_ACL_TYPE_ACCESS);
  int type = 0;
  int bits = 0;
  int tag = 0;
  int id = 0;
  const char* name = nullptr;
  while (archive_entry_acl_next(header, ARCHIVE_ENTRY_ACL_TYPE_ACCESS, &type, &bits, &tag, &id, &name) == ARCHIVE_OK) {
    if (tag == ARCHIVE_ENTRY_ACL_MASK) {
      return (mode & ~S_IRWXG) | (bits << kGroupShift);
    }
  }
  return mode;
}

FlatTree::Member member_of(archive_entry* header, const std::string& name) {
  const char* linked = archive_entry_hardlink(header);
  return {name,
          {.mode = mode_of(header),
           .uid = checked_id(archive_entry_uid(header)),
           .gid = checked_id(archive_entry_gid(header)),
           .size = static_cast<uint64_t>(archive_entry_size(header)),
           .modified = archive_entry_mtime(header)},
          text_or_empty(linked != nullptr ? linked : archive_entry_symlink(header)),
          linked != nullptr};
}

constexpr size_t kRecordBytes = 512;

// A tar's reader takes any record of zeros for the end, and so it does the end of its input between two members.
// Without a digest, only what follows the last member tells whether that was the true end.
class EndCheck {
 public:
  Stream watching(Stream input) {
    return [this, input = std::move(input)] {
      const ByteView piece = input();
      if (const auto last = std::find_if(piece.rbegin(), piece.rend(), std::identity{}); last != piece.rend()) {
        zeros_from_ = size_ + (piece.rend() - last);
      }
      size_ += piece.size();
      return piece;
    };
  }

  // Call it once all of the input has passed.
  void require_end_at(uint64_t end) const {
    if (zeros_from_ > end) {
      throw InputError(fmt::format("it is damaged: its tar has a header of zeros at byte {}, with more after it", end));
    }
    if (size_ < end + kRecordBytes) {
      throw InputError("it is damaged: its tar was cut short, and lacks the zeros that end one");
    }
  }

 private:
  uint64_t size_ = 0;
  uint64_t zeros_from_ = 0;
};

// `umoci insert` ends a layer with the last byte of its last file, and Docker takes that. Only a digest can then tell
// whether the layer was cut short.
Stream padded_to_a_record(Stream input) {
  static constexpr std::array<uint8_t, kRecordBytes> kRecord{};
  return [input = std::move(input), size = uint64_t{0}]() mutable {
    ByteView piece = input();
    piece = piece.empty() ? ByteView(kRecord).first(-size % kRecord.size()) : piece;
    size += piece.size();
    return piece;
  };
}

// Without root, one can unpack a tree only as one's own. So what the folder's owner has counts as root's.
void for_each_member(const fs::path& folder, const std::function<void(FlatTree::Member)>& visit) {
  const struct stat top = status_of(folder);
  std::map<std::pair<dev_t, ino_t>, std::string> linked;
  walk_folder(folder, [&](const std::string& name, const struct stat& status) {
    FlatTree::Member member{name,
                            {.mode = status.st_mode,
                             .uid = status.st_uid == top.st_uid ? 0 : status.st_uid,
                             .gid = status.st_gid == top.st_gid ? 0 : status.st_gid,
                             .size = static_cast<uint64_t>(status.st_size),
                             .modified = status.st_mtime},
                            S_ISLNK(status.st_mode) ? fs::read_symlink(folder / name) : ""};
    if (!S_ISDIR(status.st_mode) && status.st_nlink > 1) {
      if (const auto [first, is_first] = linked.try_emplace({status.st_dev, status.st_ino}, name); !is_first) {
        member.target = first->second;
        member.is_hard_link = true;
      }
    }
    blame_member(name, [&] { visit(std::move(member)); });
  });
}

bool has_contents(const FlatTree::Member& member) { return S_ISREG(member.facts.mode) && !member.is_hard_link; }

void for_each_layer(const Manifest& manifest, const std::function<void(size_t)>& visit) {
  for (size_t index = 0; index < manifest.layers.size(); ++index) {
    blame_member(fmt::format("layer {} of {} ({})", index + 1, manifest.layers.size(), manifest.layers[index].part),
                 [&] { visit(index); });
  }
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
    for_each_layer(manifest, [&](size_t index) {
      const Blob& layer = manifest.layers[index];
      add_layer(parts.open(layer.part), layer.digest, digests.empty() ? "" : digests[index]);
    });
    return finish(config);
  }

  ContentId pack_folder(const fs::path& folder) {
    for_each_member(folder, [&](FlatTree::Member member) {
      const Stream contents = has_contents(member) ? stream_of(folder / member.path) : Stream{};
      add(std::move(member), contents);
    });
    tree_.end_layer();
    return finish("{}");
  }

  ContentId pack_tar(const fs::path& tar) {
    add_layer(stream_of(tar), "", "");
    return finish("{}");
  }

 private:
  ContentId finish(const std::string& config) {
    tree_.make_etc_a_folder();
    return writer_.finish(tree_.index(), config);
  }

  void add_layer(Stream stored, const std::string& stored_digest, const std::string& plain_digest) {
    DigestCheck as_stored(stored_digest, std::move(stored));
    const auto unpacker = Unpacker::of_compressed(as_stored.stream());
    DigestCheck plain(plain_digest == stored_digest ? "" : plain_digest, unpacker->contents());
    const bool has_digest = !stored_digest.empty() || !plain_digest.empty();
    EndCheck end;
    const Stream bytes = has_digest ? padded_to_a_record(plain.stream()) : end.watching(plain.stream());
    const auto tar = Unpacker::of_tar(bytes);
    while (archive_entry* header = tar->next()) {
      const std::string name = text_or_empty(archive_entry_pathname(header));
      blame_member(name, [&] { add(member_of(header, name), tar->contents()); });
    }
    if (!has_digest) {
      drain(bytes);
      end.require_end_at(tar->place_of_header());
    }
    plain.finish();
    as_stored.finish();
    tree_.end_layer();
  }

  void add(FlatTree::Member member, const Stream& contents) {
    if (has_contents(member)) {
      writer_.add_contents(contents, member.facts);
    } else {
      member.facts.size = 0;
    }
    tree_.add(std::move(member));
  }

  PackWriter writer_;
  FlatTree tree_;
};

}  // namespace

// Each part is followed by its length, so that different parts never run together into the same bytes.
KeyedSum::Value sum_of_contents(const Origin& origin, const KeyedSum::Key& key) {
  KeyedSum sum(key);
  const auto add_text = [&](const std::string& text) {
    sum.add(as_view(text));
    sum.add(bytes_of(text.size()));
  };
  const auto add_file = [&](const fs::path& file) {
    const uint64_t size = status_of(file).st_size;
    FileSpeller speller(std::bind_front(&KeyedSum::add, &sum));
    for_each_data(open_to_read(file), size, std::bind_front(&FileSpeller::add, &speller));
    speller.finish(size);
  };
  if (const mode_t mode = status_of(origin.path).st_mode; S_ISREG(mode)) {
    add_file(origin.path);
  } else if (!S_ISDIR(mode)) {
    throw InputError("it is neither a file nor a folder");
  } else if (const Parts parts(origin.path); has_manifests(parts)) {
    const Manifest manifest = choose_manifest(read_manifests(parts), origin.name);
    add_text(read_checked_document(parts, manifest.config));
    for_each_layer(manifest, [&](size_t index) {
      const Stream layer = parts.open(manifest.layers[index].part);
      uint64_t size = 0;
      for (ByteView piece; !(piece = layer()).empty(); size += piece.size()) {
        sum.add(piece);
      }
      sum.add(bytes_of(size));
      add_text(manifest.layers[index].digest);
    });
  } else {
    for_each_member(origin.path, [&](const FlatTree::Member& member) {
      if (has_contents(member)) {
        add_file(origin.path / member.path);
      }
      add_text(member.path);
      add_text((member.is_hard_link ? "=" : ">") + member.target);
      sum.add(bytes_of(member.facts));
    });
  }
  return sum.finish();
}

ContentId pack_image(const Origin& origin, const fs::path& file, const fs::path& scratch) {
  Parts parts(origin.path);
  if (has_manifests(parts)) {
    const Manifest manifest = choose_manifest(read_manifests(parts), origin.name);
    parts.prepare_to_open(scratch);
    return Packer(file).pack_layers(parts, manifest);
  }
  if (parts.has_layers()) {
    throw InputError("it has layers, but neither manifest.json nor oci-layout says which of them make the image");
  }
  if (!origin.name.empty()) {
    throw InputError(fmt::format("it is a root file system, so it holds no image '{}'", origin.name));
  }
  return fs::is_directory(origin.path) ? Packer(file).pack_folder(origin.path) : Packer(file).pack_tar(origin.path);
}

}  // namespace simclock::rootfs
