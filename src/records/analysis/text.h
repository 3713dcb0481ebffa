#pragma once

#include <string>
#include <string_view>

#include "base/time.h"
#include "base/utf8.h"

namespace simclock::records {

// Seconds with all nine decimals.
std::string seconds_text(Instant at);

// tcp, udp, icmp, or the number.
std::string protocol_name(uint8_t protocol);

// With \xNN for each byte that could command a terminal. Tabs and newlines stay.
std::string harmless(std::string_view text);

// The same, with `margin` before each line but the first.
std::string indented(std::string_view text, const std::string& margin);

// Quoted if a shell would need that.
std::string shell_word(const std::string& word);

// Quoted where needed, and with an apostrophe before what a spreadsheet would take for a formula.
std::string csv_field(std::string_view text);

}  // namespace simclock::records
