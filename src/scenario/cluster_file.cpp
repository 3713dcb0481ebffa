#include "scenario/cluster_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>

#include "base/utf8.h"
#include "scenario/document/document.h"
#include "scenario/document/input_file.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// Those of Unicode that show as nothing or as a space, and the second spellings that pasted text tends to have.
bool is_deceptive(uint32_t letter) {
  static constexpr auto kRanges =
      std::to_array<std::pair<uint32_t, uint32_t>>({// Controls, the no-break space and the soft hyphen.
                                                    {0x0, 0x1f},
                                                    {0x7f, 0xa0},
                                                    {0xad, 0xad},
                                                    // Accents apart from their letters.
                                                    {0x300, 0x36f},
                                                    {0x3099, 0x309a},
                                                    // A typesetter's spaces, dashes, quotes and marks.
                                                    {0x2000, 0x206f},
                                                    {0x2212, 0x2212},
                                                    // Ligatures, and small and wide forms of ASCII.
                                                    {0xfb00, 0xfb06},
                                                    {0xfe50, 0xfe6b},
                                                    {0xff00, 0xff5e},
                                                    // Other scripts' spaces, fillers and marks that have no shape.
                                                    {0x61c, 0x61c},
                                                    {0x115f, 0x1160},
                                                    {0x1680, 0x1680},
                                                    {0x17b4, 0x17b5},
                                                    {0x180b, 0x180f},
                                                    {0x2800, 0x2800},
                                                    {0x3000, 0x3000},
                                                    {0x3164, 0x3164},
                                                    {0xfe00, 0xfe0f},
                                                    {0xfeff, 0xfeff},
                                                    {0xffa0, 0xffa0},
                                                    {0xfff0, 0xffff},
                                                    {0x1bca0, 0x1bca3},
                                                    {0x1d173, 0x1d17a},
                                                    {0xe0000, 0xe0fff}});
  return std::ranges::any_of(kRanges,
                             [&](const auto& range) { return range.first <= letter && letter <= range.second; });
}

}  // namespace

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

std::string parse_rack_name(std::string_view text) {
  constexpr size_t kLongest = 255;
  std::string shown =
      rewritten(text, std::not_fn(is_deceptive), [](uint8_t byte) { return fmt::format("\\x{:02x}", byte); });
  if (shown != text || text.size() > kLongest || text.starts_with(' ') || text.ends_with(' ') ||
      text.find("  ") != std::string_view::npos) {
    throw InputError(fmt::format(
        "a name has at most {} bytes, no invisible or look-alike characters, and only single spaces between its words, "
        "so '{}' cannot name a rack",
        kLongest, shown));
  }
  return shown;
}

ClusterFile load_cluster_file(const std::filesystem::path& file) {
  const Document document(read_input_file(file), file);
  const Field root = document.root();
  root.allow_keys({"key_file", "hosts", "spares", "copies"});

  ClusterFile cluster;
  const Field key_file = root.require("key_file");
  cluster.key_file = path_beside(file, key_file.text());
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
