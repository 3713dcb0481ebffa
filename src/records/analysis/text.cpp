#include "records/analysis/text.h"

#include <fmt/compile.h>
#include <netinet/in.h>

#include <boost/algorithm/string/replace.hpp>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

namespace simclock::records {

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

std::string indented(std::string_view text, const std::string& margin) {
  return boost::replace_all_copy(harmless(text), "\n", '\n' + margin);
}

std::string shell_word(const std::string& word) {
  const bool plain = !word.empty() && std::ranges::all_of(word, [](unsigned char letter) {
    return std::isalnum(letter) != 0 ||
           std::string_view("_-./=").find(static_cast<char>(letter)) != std::string_view::npos;
  });
  return plain ? word : "'" + boost::replace_all_copy(word, "'", "'\\''") + "'";
}

std::string csv_field(std::string_view text) {
  std::string field = text.find_first_of("=+-@\t\r") == 0 ? fmt::format("'{}", text) : std::string(text);
  if (field.find_first_of(",\"\r\n") == std::string::npos) {
    return field;
  }
  return '"' + boost::replace_all_copy(field, "\"", "\"\"") + '"';
}

}  // namespace simclock::records
