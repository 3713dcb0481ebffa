#include "scenario/guests/container_reader.h"

#include <fmt/format.h>

#include "scenario/document/budget.h"

namespace simclock::scenario {
namespace {

// A VM has these in /etc/hosts.
std::string parse_name(std::string name) {
  if (name.empty() || name.find_first_of(" \t\r\n#") != std::string::npos) {
    throw InputError(fmt::format("'{}' is not a name, which is one word with no '#'", name));
  }
  Budget::spend(3 * sizeof(std::string) + name.size());
  return name;
}

}  // namespace

void read_container(const Field& field, Guest& guest) {
  const auto given = field.find("container");
  if (!given) {
    return;
  }
  given->allow_keys({"networks", "links", "unset"});
  Container& container = guest.container.emplace();
  const auto key_of = [](const Field& entry) { return entry.blame([&] { return parse_name(entry.expanded_key()); }); };
  for (const Field& network : given->entries_of("networks")) {
    auto& names = container.names.networks.emplace_back(key_of(network), std::vector<std::string>{}).second;
    for (const Field& name : network.items()) {
      names.push_back(name.as(parse_name));
    }
  }
  for (const Field& link : given->entries_of("links")) {
    container.names.links.emplace_back(key_of(link), link.as(parse_name));
  }
  for (const Field& name : given->items_of("unset")) {
    container.unset.push_back(name.text());
  }
}

}  // namespace simclock::scenario
