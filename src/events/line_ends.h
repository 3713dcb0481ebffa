#pragma once

#include <re2/re2.h>

#include <string_view>

namespace simclock::events {

// A line that ended in CRLF is matched without its CR, so that `$` works, unless the pattern asks for that.
inline re2::StringPiece as_matched(std::string_view line, const RE2& pattern) {
  const bool drops_one = line.ends_with('\r') && RE2::PartialMatch({line.data(), line.size() - 1}, pattern);
  return {line.data(), line.size() - (drops_one ? 1 : 0)};
}

}  // namespace simclock::events
