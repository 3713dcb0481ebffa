#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/files/storage/host_file.h"

namespace simclock::kernel {

// A name in a folder, with the S_IFMT bits of what it names.
struct NameAndType {
  std::string name;
  uint32_t type = 0;
};

// Something in the host's tree or the scenario's bundle. It stays valid when the guest moves to another host.
// Only folders, regular files and links are seen, and only what is the same on every host is told about them.
// What is told first holds for the worker's life: if the host can no longer give it, the worker ends.
class HostPath {
 public:
  static HostPath root() { return {false, ""}; }
  static HostPath bundle() { return {true, ""}; }
  [[nodiscard]] HostPath operator/(std::string_view name) const;
  [[nodiscard]] bool bundled() const { return bundled_; }
  // Within the host's tree or the bundle.
  [[nodiscard]] const std::string& text() const { return path_; }

  struct Facts {
    uint32_t mode = 0;
    uint64_t size = 0;
  };
  // These fail if it is not there. A folder that is closed to the user who runs the worker looks empty, so that a guest
  // can use /root; a file that is closed fails to open.
  [[nodiscard]] Result<Facts> facts() const;
  [[nodiscard]] Result<std::string> link_target() const;
  [[nodiscard]] Result<std::vector<NameAndType>> list() const;
  [[nodiscard]] Status check_readable() const;

  [[nodiscard]] std::optional<ContentId> sent_as() const { return HostFile::sent_as(on_this_host()); }

  // For a file that has been found readable before, on whichever host.
  void read(uint64_t offset, MutableByteView bytes) const;
  [[nodiscard]] uint64_t checksum() const { return readable_contents().checksum(); }
  // Good until a few more files have been used.
  [[nodiscard]] int descriptor_for_mapping() const;

 private:
  HostPath(bool bundled, std::string path) : bundled_(bundled), path_(std::move(path)) {}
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
  [[nodiscard]] Result<HostFile> contents() const;
  [[nodiscard]] HostFile readable_contents() const;

  bool bundled_;
  std::string path_;  // Empty, or starts with a slash.
};

}  // namespace simclock::kernel
