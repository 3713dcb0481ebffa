#pragma once

// guests/NAME/stdout, stderr and strace.

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/folders.h"
#include "base/packet.h"
#include "records/format/items.h"
#include "records/store/file_start.h"

namespace simclock::records {

std::string_view name_of(guest::OutputStream stream);

inline std::filesystem::path guest_folder(const std::filesystem::path& results, const std::string& guest) {
  return results / "guests" / guest;
}

// Writes the files in large pieces, and holds no descriptor between them. Every guest's output is given from its start,
// but what a file already has is left as it is, unless it is known to be wrong: someone may be following it, and it may
// be the last copy.
class OutputAppender {
 public:
  OutputAppender(const std::filesystem::path& results, std::vector<std::string> guests);

  // Of all that has been flushed.
  [[nodiscard]] FileStarts written() const;
  // Before the first append: takes that much as given already.
  void go_on_from(const FileStarts& written);

  void append(GuestId guest, const Output& output);
  // Takes the room for all that is waiting first, so that a full disk shows none of it.
  void flush();

  // For when all that was ever shown has been given. Where a file differed from that, it ends there. If the run's
  // output is complete, all do.
  void cut_strays(bool is_complete);

 private:
  using Owner = std::pair<GuestId, guest::OutputStream>;

  struct Lengths {
    uint64_t found = 0;  // In the file from an earlier time.
    FileStart flushed;
    bool has_differed = false;
  };

  [[nodiscard]] std::filesystem::path name_in_results(const Owner& owner) const;
  [[nodiscard]] std::filesystem::path path_of(const Owner& owner) const;
  // Its path, once no other name leads to the file. Until something differs, hard links to it may stay.
  [[nodiscard]] std::filesystem::path path_to_change(const Owner& owner) const;
  void write(const Owner& owner, ByteView text);

  HeldFolder results_;
  std::vector<std::string> guests_;
  std::map<Owner, Lengths> lengths_;
  std::map<Owner, Bytes> waiting_;
  size_t waiting_bytes_ = 0;
};

}  // namespace simclock::records
