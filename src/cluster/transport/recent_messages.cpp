#include "cluster/transport/recent_messages.h"

#include "base/compression.h"

namespace simclock::cluster {
namespace {

constexpr size_t kShortest = 400;
// A longer one is a plan, which is compressed already and never comes again.
constexpr size_t kLongest = 512 << 10;

}  // namespace

std::optional<std::string> RecentMessages::shrink(ByteView message) {
  if (message.size() < kShortest || message.size() > kLongest) {
    return std::nullopt;
  }
  std::string difference = compress_after(last_two_, as_text(message));
  remember(as_text(message));
  return difference;
}

std::string RecentMessages::expand(ByteView shrunk) {
  std::string message = decompress(as_text(shrunk), kLongest, last_two_);
  remember(message);
  return message;
}

void RecentMessages::remember(std::string_view message) {
  last_two_.erase(0, last_begins_);
  last_begins_ = last_two_.size();
  last_two_ += message;
}

}  // namespace simclock::cluster
