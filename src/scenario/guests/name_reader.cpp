#include "scenario/guests/name_reader.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <set>

#include "base/ascii.h"
#include "scenario/document/budget.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// A VM's init is told it in microseconds.
Duration parse_answer_time(std::string_view text) {
  const Duration time = parse_duration(text);
  if (time > 1h) {
    throw InputError("a name server may take at most 1 hour to answer; with `loss: 100%` it never does");
  }
  return std::chrono::round<std::chrono::microseconds>(time);
}

void read_own_names(const Field& entry, Guest& guest) {
  const std::string name = entry.expanded_key();
  if (name.empty() || name.find_first_of(" \t\r\n#") != std::string::npos) {
    entry.fail("a name in /etc/hosts is one word, with no '#'");
  }
  for (const Field& item : entry.items()) {
    const std::string address = item.text();
    if (in6_addr parsed{};
        inet_pton(AF_INET, address.c_str(), &parsed) != 1 && inet_pton(AF_INET6, address.c_str(), &parsed) != 1) {
      item.fail(fmt::format("'{}' is not an IP address; to give a guest another name, use its `aliases`", address));
    }
    item.blame([] { Budget::spend(3 * sizeof(guest.own_names.front())); });
    guest.own_names.emplace_back(name, address);
  }
}

}  // namespace

Ipv4Address parse_address(const std::string& text) {
  in_addr address{};
  const bool valid = inet_pton(AF_INET, text.c_str(), &address) == 1;
  const uint32_t value = ntohl(address.s_addr);
  if (!valid || value >> 24 == 0 || value >> 24 == IN_LOOPBACKNET || IN_EXPERIMENTAL(value) ||
      (value & IN_CLASSA_HOST) == IN_CLASSA_HOST) {
    throw InputError(fmt::format("'{}' is not an IPv4 address that a host can have", text));
  }
  return {value};
}

std::string check_host_name(const std::string& name, const Field& written) {
  std::string folded = lower_case(name);
  constexpr size_t kLongestName = 63;
  if (folded.empty() || folded.size() > kLongestName || folded.find_first_of("-.") == 0 ||
      folded.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.") != std::string::npos) {
    written.fail(
        "a guest's name is its host name: up to 63 letters, digits, '-', '_' and '.', starting with neither '-' nor "
        "'.'");
  }
  if (folded.ends_with('.') || folded.find("..") != std::string::npos) {
    written.fail("in a host name, each '.' must stand between two parts");
  }
  // Resolvers answer for these themselves, and read numbers in any base as an address.
  static const RE2 kTaken(R"([\d.]+|(.*\.)?localhost|ip6-(localhost|loopback)|.*\.(in-addr|ip6)\.arpa)");
  if (in_addr address{}; RE2::FullMatch(folded, kTaken) || inet_aton(folded.c_str(), &address) != 0) {
    written.fail(fmt::format("'{}' would not resolve to this guest, since it already means an address", folded));
  }
  return folded;
}

void read_name_service(const Field& field, NameService& service) {
  field.allow_keys({"latency", "errors", "loss"});
  field.read("latency", service.latency, parse_answer_time);
  field.read("errors", service.errors, parse_probability);
  field.read("loss", service.loss, parse_probability);
}

void read_names(const Field& field, Guest& guest) {
  std::set<std::string> known{lower_case(guest.name)};
  const auto add_alias = [&](const Field& name) {
    name.blame([] { Budget::spend(3 * sizeof(std::string)); });
    if (known.insert(check_host_name(name.text(), name)).second) {
      guest.aliases.push_back(name.text());
    }
  };
  if (const auto hostname = field.find("hostname")) {
    guest.hostname = hostname->text();
    add_alias(*hostname);
  }
  std::ranges::for_each(field.items_of("aliases"), add_alias);
  for (const Field& entry : field.given_entries_of("names")) {
    read_own_names(entry, guest);
  }
  if (const auto dns = field.find("dns")) {
    read_name_service(*dns, guest.dns);
  }
}

}  // namespace simclock::scenario
