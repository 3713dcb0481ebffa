#include "records/analysis/text.h"

#include <fmt/compile.h>
#include <netinet/in.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>
#include <utility>

namespace simclock::records {
namespace {

// Replaces each byte that begins no character of UTF-8, or one that `keeps` turns down.
template <class Keeps, class Replace>
std::string rewritten(std::string_view text, Keeps keeps, Replace replace) {
  using Utf8 = boost::locale::utf::utf_traits<char>;
  std::string result;
  for (const char* at = text.begin(); at != text.end();) {
    const char* next = at;
    if (const auto letter = Utf8::decode(next, text.end());
        boost::locale::utf::is_valid_codepoint(letter) && keeps(letter)) {
      result.append(std::exchange(at, next), next);
    } else {
      result += replace(static_cast<uint8_t>(*at++));
    }
  }
  return result;
}

}  // namespace

std::string valid_utf8(std::string_view text) {
  return rewritten(
      text, [](uint32_t) { return true; }, [](uint8_t) { return "\uFFFD"; });
}

std::string harmless(std::string_view text) {
  return rewritten(
      text,
      [](uint32_t letter) {
        return letter == '\t' || letter == '\n' || (letter >= ' ' && letter <= '~') || letter >= 0xa0;
      },
      [](uint8_t byte) { return fmt::format("\\x{:02x}", byte); });
}

std::string seconds_text(Instant at) {
  return fmt::format(FMT_COMPILE("{}.{:09}"), to_ns(at) / 1'000'000'000, to_ns(at) % 1'000'000'000);
}

std::string protocol_name(uint8_t protocol) {
  switch (protocol) {
    case IPPROTO_TCP:
      return "tcp";
    case IPPROTO_UDP:
      return "udp";
    case IPPROTO_ICMP:
      return "icmp";
    default:
      return std::to_string(protocol);
  }
}

std::string csv_field(std::string_view text) {
  std::string field = text.find_first_of("=+-@\t\r") == 0 ? fmt::format("'{}", text) : std::string(text);
  if (field.find_first_of(",\"\r\n") == std::string::npos) {
    return field;
  }
  return '"' + boost::replace_all_copy(field, "\"", "\"\"") + '"';
}

}  // namespace simclock::records
