#include "scenario/cluster_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/folders.h"
#include "scenario/document/document.h"
#include "scenario/document/input_file.h"
#include "scenario/limits.h"
#include "scenario/rack_name.h"
#include "scenario/units.h"

namespace simclock::scenario {

std::string HostAddress::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

HostAddress parse_host_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  host = bracketed ? host.substr(1, host.size() - 2) : host;
  if (colon == std::string_view::npos || host.empty() ||
      host.find_first_of(bracketed ? " " : " :") != std::string_view::npos) {
    throw InputError(fmt::format("'{}' is not an address: write HOST:PORT, such as rack1-a:7400", text));
  }
  return {std::string(host), static_cast<uint16_t>(parse_integer(text.substr(colon + 1), 0, UINT16_MAX))};
}

ClusterFile load_cluster_file(const std::filesystem::path& file) {
  const Document document(read_input_file(file), file);
  const Field root = document.root();
  root.allow_keys({"key_file", "hosts", "spares", "copies"});

  ClusterFile cluster;
  const Field key_file = root.require("key_file");
  // A study writes it down, and the folder that the command was given in may go.
  cluster.key_file = without_dots(path_beside(file, key_file.text()));
  key_file.blame([&] { return read_input_file(cluster.key_file); });

  if (const auto copies = root.find("copies")) {
    cluster.copies = copies->integer(kLeastCopies, kMostCopies);
  }

  const Field hosts = root.require("hosts");
  std::vector<Field> items = hosts.items();
  const std::vector<Field> spares = root.items_of("spares");
  if (items.empty() || items.size() + spares.size() > kMaxHosts) {
    hosts.fail(fmt::format("a cluster has from 1 to {} hosts", kMaxHosts));
  }
  cluster.spares = spares.size();
  items.insert(items.end(), spares.begin(), spares.end());
  for (const Field& item : items) {
    std::optional<Field> rack;
    if (item.is_map()) {
      item.allow_keys({"address", "rack"});
      rack = item.find("rack");
    }
    cluster.racks.push_back(rack ? rack->as(parse_rack_name) : "");
    const HostAddress address = (item.is_map() ? item.require("address") : item).as(parse_host_address);
    if (address.port == 0) {
      item.fail("no agent can be reached on port 0");
    }
    if (std::ranges::find(cluster.hosts, address) != cluster.hosts.end()) {
      item.fail(address.text() + " is listed twice");
    }
    cluster.hosts.push_back(address);
  }
  return cluster;
}

}  // namespace simclock::scenario
