#pragma once

// guests/NAME/stdout, stderr and strace.

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/packet.h"
#include "records/format/items.h"

namespace simclock::records {

std::string_view name_of(guest::OutputStream stream);

inline std::filesystem::path guest_folder(const std::filesystem::path& results, const std::string& guest) {
  return results / "guests" / guest;
}

// Writes the files in large pieces, and holds no descriptor between them. Every guest's output is given from its start,
// but what a file already has is left as it is, unless it is wrong: someone may be following it.
class OutputAppender {
 public:
  OutputAppender(std::filesystem::path results, std::vector<std::string> guests);

  void append(GuestId guest, const Output& output);
  void flush();

  // All that has been flushed is shown for good.
  void keep();
  // Removes from the files whatever has not been kept, and needs no free space to do so.
  void trim() const;

 private:
  using Owner = std::pair<GuestId, guest::OutputStream>;

  struct Lengths {
    uint64_t found = 0;  // In the file from an earlier time, and not yet known to be wrong.
    uint64_t flushed = 0;
    uint64_t kept = 0;
  };

  [[nodiscard]] std::filesystem::path path_of(const Owner& owner) const;
  void write(const Owner& owner, ByteView text);

  std::filesystem::path results_;
  std::vector<std::string> guests_;
  std::map<Owner, Lengths> lengths_;
  std::map<Owner, Bytes> waiting_;
  size_t waiting_bytes_ = 0;
};

}  // namespace simclock::records
