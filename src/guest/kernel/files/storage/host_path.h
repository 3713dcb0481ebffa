#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/packet.h"
#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/files/storage/host_file.h"

namespace simclock::rootfs {
struct Entry;
}

namespace simclock::kernel {

// A name in a folder, with the S_IFMT bits of what it names.
struct NameAndType {
  std::string name;
  uint32_t type = 0;
  uint64_t inode = 0;  // As in HostPath::Facts.
};

// Something in the host's tree, the scenario's bundle or a guest's image. It stays valid when the guest moves to
// another host. Only folders, regular files and links are seen, and only what is the same on every host is told about
// them. What is told first holds for the worker's life: if the host can no longer give it, the worker ends.
class HostPath {
 public:
  static HostPath root() { return {Source::kHost, ""}; }
  static HostPath bundle() { return {Source::kBundle, ""}; }
  // Its image, or else the host's tree.
  static HostPath root_of(GuestId guest, uint32_t version = 0);
  // The source of one of its mounts that has `from_image`. Unless that names an image, it is in this version's.
  static HostPath mounted_from_image(GuestId guest, size_t mount, uint32_t version);
  [[nodiscard]] HostPath operator/(std::string_view name) const;
  // Within an image: the same, but it is not there unless it is a folder.
  [[nodiscard]] HostPath only_if_folder() const;
  [[nodiscard]] bool on_host() const { return source_ == Source::kHost; }
  [[nodiscard]] bool bundled() const { return source_ == Source::kBundle; }
  [[nodiscard]] bool in_image() const { return source_ == Source::kImage; }
  // Whether it belongs to the host's or the image's packages, rather than being data.
  [[nodiscard]] bool is_installed() const;
  // Within the host's tree, the bundle or the image.
  [[nodiscard]] const std::string& text() const { return path_; }

  struct Facts {
    uint32_t mode = 0;
    uint64_t size = 0;
    uint32_t uid = 0;  // Only an image tells these two, and the time.
    uint32_t gid = 0;
    uint32_t links = 1;
    uint64_t inode = 0;  // Only for a file with several links.
    Duration modified = host_file_time();
  };
  // These fail if it is not there. A folder that is closed to the user who runs the worker looks empty, so that a guest
  // can use /root; a file that is closed fails to open.
  [[nodiscard]] Result<Facts> facts() const;
  [[nodiscard]] Result<std::string> link_target() const;
  [[nodiscard]] Result<std::vector<NameAndType>> list() const;
  [[nodiscard]] Status check_readable() const;

  [[nodiscard]] std::optional<ContentId> sent_as() const;

  // For a file that has been found readable before, on whichever host.
  void read(uint64_t offset, MutableByteView bytes) const;
  [[nodiscard]] uint64_t next_data(uint64_t offset) const { return readable_contents().next_data(offset); }
  [[nodiscard]] uint64_t checksum() const { return readable_contents().checksum(); }
  // Good until a few more files have been used.
  [[nodiscard]] int descriptor_for_mapping() const;

 private:
  enum class Source : uint8_t { kHost, kBundle, kImage };
  static constexpr uint32_t kNoEntry = ~uint32_t{0};

  HostPath(Source source, std::string path) : source_(source), path_(std::move(path)) {}
  [[nodiscard]] const std::string& image() const;
  [[nodiscard]] uint64_t inode_of(const rootfs::Entry& entry) const;
  // Null if the image has no such name.
  [[nodiscard]] const rootfs::Entry* entry() const;
  [[nodiscard]] std::string on_this_host() const;
  [[nodiscard]] bool shows(uint32_t mode) const;
  [[nodiscard]] Errno refusal(std::string_view doing) const;
  // Ends the worker if this is part of the bundle and has changed. Without a descriptor, it goes by the path.
  void check_as_unpacked(int descriptor = -1) const;

  // The answer that this worker has given before, or else what `look` finds on the host.
  template <class Look>
  std::string_view sight(guest::Sighting::Kind kind, Look look) const;
  [[nodiscard]] guest::HostFileStatus look_up() const;
  [[nodiscard]] std::string read_listing() const;
  // The answer of the kind kTwins. The host's packages have none.
  [[nodiscard]] std::string_view twins(uint32_t type) const;
  [[nodiscard]] Result<HostFile> contents() const;
  [[nodiscard]] HostFile readable_contents() const;

  Source source_;
  uint16_t mount_ = 0;  // From 1, if the image is that of one of the guest's mounts. Its later versions follow.
  uint16_t version_ = 0;
  GuestId guest_ = 0;  // Whose image it is in, and its number there.
  uint32_t entry_ = kNoEntry;
  std::string path_;  // Empty, or starts with a slash.
};

}  // namespace simclock::kernel
