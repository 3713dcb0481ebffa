#include "rootfs/import/parts.h"

#include <fcntl.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

// Registries take no larger manifest.
constexpr int64_t kLargestDocument = 4 << 20;
constexpr size_t kMostBytesOfDocuments = 256 << 20;
constexpr int kMostLinksToAPart = 8;

std::string tidy(const fs::path& name) { return name.lexically_normal().relative_path(); }

std::string name_of(archive_entry* member) {
  const char* name = archive_entry_pathname(member);
  return tidy(name != nullptr ? name : "");
}

// Empty if it does not begin as JSON does, or is too large.
std::string read_document(const Stream& stream) {
  std::string text;
  for (ByteView piece; !(piece = stream()).empty();) {
    text += as_text(piece);
    if (const size_t first = text.find_first_not_of(" \t\r\n");
        text.size() > kLargestDocument || first != text.find_first_of("{[")) {
      return {};
    }
  }
  return text;
}

}  // namespace

Parts::Parts(fs::path archive_or_folder) : path_(std::move(archive_or_folder)), is_folder_(fs::is_directory(path_)) {
  if (!is_folder_) {
    survey_archive();
  }
}

void Parts::survey_archive() {
  const auto tar = Unpacker::of_tar(path_);
  size_t kept = 0;
  for (size_t number = 0; archive_entry* entry = tar->next(); ++number) {
    const std::string name = name_of(entry);
    Member& member = members_[name] = {number};
    // `docker save` links to a layer that it has written already.
    if (const char* target = archive_entry_symlink(entry)) {
      member.link = tidy(fs::path(name).parent_path() / target);
    } else if (const char* other = archive_entry_hardlink(entry)) {
      member.link = tidy(other);
    } else if (archive_entry_size(entry) <= kLargestDocument && kept < kMostBytesOfDocuments) {
      member.document = read_document(tar->contents());
      kept += member.document.size();
    }
  }
  is_compressed_ = tar->is_compressed();
}

std::map<std::string, Parts::Member>::const_iterator Parts::find_member(const std::string& name) const {
  auto member = members_.find(tidy(name));
  for (int links = 0; member != members_.end() && !member->second.link.empty(); ++links) {
    member = links < kMostLinksToAPart ? members_.find(member->second.link) : members_.end();
  }
  return member;
}

bool Parts::has(const std::string& name) const {
  std::error_code absent;
  return is_folder_ ? !tidy(name).starts_with("..") && fs::is_regular_file(path_ / tidy(name), absent)
                    : find_member(name) != members_.end();
}

bool Parts::has_layers() const {
  static const RE2 kLayer(R"(blobs/sha256/[0-9a-f]{64}|[0-9a-f]{64}(/layer)?\.tar)");
  return std::ranges::any_of(members_, [](const auto& member) { return RE2::FullMatch(member.first, kLayer); });
}

std::string Parts::document(const std::string& name) const {
  return is_folder_ || !has(name) ? read_document(open(name)) : find_member(name)->second.document;
}

Stream Parts::open(const std::string& name) const {
  if (has(name) && is_folder_) {
    return stream_of(path_ / tidy(name));
  }
  if (has(name)) {
    const size_t wanted = find_member(name)->second.number;
    const std::shared_ptr<Unpacker> tar = Unpacker::of_tar(path_);
    for (size_t number = 0; tar->next() != nullptr; ++number) {
      if (number == wanted) {
        return [tar, contents = tar->contents()] { return contents(); };
      }
    }
  }
  throw InputError("it is missing");
}

void Parts::prepare_to_open(const fs::path& scratch) {
  if (is_compressed_) {
    const auto unpacker = Unpacker::of_compressed(stream_of(path_));
    const Stream plain = unpacker->contents();
    const auto copy = FileDescriptor::open(scratch, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    for (ByteView piece; !(piece = plain()).empty();) {
      copy.write_all(piece);
    }
    path_ = scratch;
    is_compressed_ = false;
  }
}

}  // namespace simclock::rootfs
