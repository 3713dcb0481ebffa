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

// Appends to the files in large writes, and holds no descriptor between them.
class OutputAppender {
 public:
  // Starts every guest's output afresh.
  OutputAppender(std::filesystem::path results, std::vector<std::string> guests);

  void append(GuestId guest, const Output& output);
  void flush();

 private:
  std::filesystem::path results_;
  std::vector<std::string> guests_;
  std::map<std::pair<GuestId, guest::OutputStream>, Bytes> waiting_;
  size_t waiting_bytes_ = 0;
};

}  // namespace simclock::records
