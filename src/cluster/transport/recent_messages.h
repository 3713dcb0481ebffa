#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace simclock::cluster {

// What both ends of a connection remember of one direction. A ledger lists every host and every log, but is mostly the
// same as the last, so a long message is sent as its difference from those before.
class RecentMessages {
 public:
  // Nothing if the message should go as it is.
  std::optional<std::string> shrink(ByteView message);
  // Each must be expanded in the order in which it was shrunk. Throws std::runtime_error if it is malformed.
  std::string expand(ByteView shrunk);

 private:
  void remember(std::string_view message);

  std::string last_two_;  // Of the long ones.
  size_t last_begins_ = 0;
};

}  // namespace simclock::cluster
