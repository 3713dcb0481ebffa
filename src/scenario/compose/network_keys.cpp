#include "scenario/compose/network_keys.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/packet.h"
#include "scenario/compose/native_nodes.h"
#include "scenario/units.h"

namespace simclock::scenario::compose {
namespace {

constexpr size_t kLongestName = 63;

uint32_t parse_ipv4(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) != 1) {
    throw InputError(fmt::format("'{}' is not an IPv4 address", text));
  }
  return ntohl(address.s_addr);
}

struct Range {
  uint32_t first = 0;
  uint32_t last = 0;
};

Range parse_subnet(const std::string& text) {
  constexpr int kBits = 32;
  const size_t slash = text.find('/');
  if (slash == std::string::npos) {
    throw InputError(fmt::format("'{}' is not a subnet such as 172.20.0.0/16", text));
  }
  const uint32_t spread = ~uint32_t{0} >> parse_integer(text.substr(slash + 1), 1, kBits - 1);
  const uint32_t address = parse_ipv4(text.substr(0, slash));
  return {address & ~spread, address | spread};
}

// Gives out addresses as Docker does, from the low end of a network's subnet.
class Addresses {
 public:
  void add_network(const Field& network, KeyRules& rules) {
    const auto ipam = network.find("ipam");
    if (!ipam) {
      return;
    }
    rules.sort(*ipam, {.read = {"config"}, .inert = {"driver", "options"}});
    for (const Field& pool : ipam->items_of("config")) {
      rules.sort(pool, {.read = {"subnet", "ip_range", "gateway", "aux_addresses"}});
      const auto subnet = pool.find("subnet");
      if (subnet && subnet->text().find(':') != std::string::npos) {
        rules.ignore(*subnet);
      } else if (subnet) {
        const Range whole = subnet->as(parse_subnet);
        const auto gateway = pool.find("gateway");
        taken_.insert({whole.first, whole.last, gateway ? gateway->as(parse_ipv4) : whole.first + 1});
        for (const Field& other : pool.entries_of("aux_addresses")) {
          reserve(other);
        }
        free_.emplace(network.key(), pool.find("ip_range").value_or(*subnet).as(parse_subnet));
      }
    }
  }

  void reserve(const Field& address) { taken_.insert(address.as(parse_ipv4)); }
  [[nodiscard]] bool has_subnet(const std::string& network) const { return free_.contains(network); }

  std::string next_in(const std::string& network) {
    Range& range = free_.at(network);
    while (range.first < range.last && taken_.contains(range.first)) {
      ++range.first;
    }
    if (!taken_.insert(range.first).second) {
      throw InputError(fmt::format("the network '{}' has no address left", network));
    }
    return Ipv4Address{range.first}.text();
  }

 private:
  std::map<std::string, Range> free_;  // By network.
  std::set<uint32_t> taken_;
};

std::set<std::string> networks_of(const Field& service) {
  std::set<std::string> names;
  for (const Field& network : service.entries_of("networks")) {
    names.insert(network.key());
  }
  return names.empty() ? std::set<std::string>{"default"} : names;
}

void check_keys(const Field& service, const Field& root, KeyRules& rules) {
  if (const auto mode = service.find("network_mode");
      mode && mode->text() != "bridge" && mode->text() != "default" && !mode->text().empty()) {
    mode->fail(
        "each service is a machine of its own on the simulated network, and cannot share another's addresses or have "
        "none; leave this out, and reach services by name");
  }
  const auto declared = root.find("networks");
  for (const Field& network : service.entries_of("networks")) {
    if (network.key() != "default" && (!declared || declared->node().find(network.key()) == nullptr)) {
      network.fail("there is no such network under the top-level `networks`");
    }
    rules.sort(network, {.read = {"aliases", "ipv4_address"},
                         .inert = {"priority", "gw_priority"},
                         .ignored = {"ipv6_address", "link_local_ips", "mac_address", "interface_name", "driver_opts",
                                     "use_service_name_alias"}});
  }
}

std::optional<Field> fixed_address_of(const Service& service) {
  std::optional<Field> fixed;
  for (const Field& network : service.field.entries_of("networks")) {
    if (const auto address = network.find("ipv4_address")) {
      if (fixed) {
        address->fail(fmt::format("a guest has one address, and this service has {} too", fixed->text()));
      }
      if (service.may_be_several()) {
        address->fail("replicas cannot share one address");
      }
      fixed = address;
    }
  }
  return fixed;
}

void give_addresses(Service& service, Addresses& addresses) {
  if (const auto fixed = fixed_address_of(service)) {
    service.add(renamed(*fixed, "address"));
    return;
  }
  const std::set<std::string> networks = networks_of(service.field);
  const auto network = std::ranges::find_if(networks, std::bind_front(&Addresses::has_subnet, &addresses));
  if (network == networks.end() || own_key(service.field, "address")) {
    return;
  }
  const Field& source = service.field;
  const auto next = [&] {
    return text_node(source, "address", source.blame([&] { return addresses.next_in(*network); }));
  };
  if (!service.replicas) {
    service.add(next());
    return;
  }
  if (!service.count) {
    service.replicas->fail("on a network with a subnet, give this as a number, or give the guests an `address` too");
  }
  DocumentNode members = map_node(source, "members");
  for (int64_t index = 0; index < *service.count; ++index) {
    members.children.push_back(map_node(source, service.name() + std::to_string(index), {next()}));
  }
  service.add(std::move(members));
}

// A service's own name, container and replicas are known to every other.
void give_names(Service& service, const Project& project, const std::vector<DocumentNode>& from_links) {
  const Field& field = service.field;
  DocumentNode aliases = list_node(field, "aliases", {});
  aliases.children = from_links;
  if (service.replicas) {
    aliases.children.push_back(text_node(field, "", service.name()));
  }
  const std::string stem = fmt::format("{}-{}-", project.name, service.name());
  if (const auto container = field.find("container_name")) {
    if (service.may_be_several()) {
      container->fail("replicas cannot share one container's name");
    }
    aliases.children.push_back(renamed(*container, ""));
  } else if ((service.replicas || project.name_is_given) && !project.name.empty() &&
             stem.size() + std::to_string(service.count.value_or(INT16_MAX)).size() <= kLongestName) {
    aliases.children.push_back(text_node(field, "", stem + "{{index + 1}}"));
    aliases.children.back().is_literal = false;
  }
  for (const Field& network : field.entries_of("networks")) {
    for (const Field& alias : network.items_of("aliases")) {
      aliases.children.push_back(renamed(alias, ""));
    }
  }
  if (!aliases.children.empty()) {
    service.add(std::move(aliases));
  }
  if (const auto hostname = field.find("hostname"); hostname && !hostname->text().empty()) {
    service.add(renamed(*hostname, "hostname"));
  }
}

void translate_extra_hosts(Service& service, KeyRules& rules) {
  DocumentNode names = map_node(service.field, "names");
  for (const Field& host : service.field.entries_of("extra_hosts")) {
    DocumentNode addresses = list_node(host, host.key(), {});
    for (const Field& address : host.items()) {
      if (address.text() == "host-gateway" || address.text().find(':') != std::string::npos) {
        rules.warn(host, fmt::format("no guest can reach {}, so this entry is left out", address.text()));
      } else {
        addresses.children.push_back(renamed(address, ""));
      }
    }
    if (!addresses.children.empty()) {
      names.children.push_back(std::move(addresses));
    }
  }
  if (!names.children.empty()) {
    service.add(std::move(names));
  }
}

void warn_of_separation(std::span<const Service> services, KeyRules& rules) {
  std::map<std::set<std::string>, const Service*> kinds;
  for (const Service& service : services) {
    const std::set<std::string> own = networks_of(service.field);
    for (const auto& [networks, other] : kinds) {
      if (std::ranges::find_first_of(own, networks) == own.end()) {
        rules.warn(service.field.find("networks").value_or(service.field),
                   fmt::format("{} and {} share no network, but here all services reach each other; a `partition` "
                               "event keeps them apart",
                               other->name(), service.name()));
        return;
      }
    }
    kinds.emplace(own, &service);
  }
}

}  // namespace

void translate_networks(std::span<Service> services, const Field& root, const Project& project, KeyRules& rules) {
  Addresses addresses;
  for (const Field& network : root.entries_of("networks")) {
    rules.sort(network, {.read = {"ipam"},
                         .inert = {"name", "driver", "external", "internal", "attachable", "labels", "enable_ipv4"},
                         .ignored = {"driver_opts", "enable_ipv6"}});
    addresses.add_network(network, rules);
  }
  std::map<std::string, std::vector<DocumentNode>> from_links;
  for (const Service& service : services) {
    check_keys(service.field, root, rules);
    if (const auto fixed = fixed_address_of(service)) {
      addresses.reserve(*fixed);
    }
    for (const Field& link : service.field.items_of("links")) {
      if (const size_t colon = link.text().find(':'); colon != std::string::npos) {
        from_links[link.text().substr(0, colon)].push_back(text_node(link, "", link.text().substr(colon + 1)));
      }
    }
  }
  for (Service& service : services) {
    give_addresses(service, addresses);
    give_names(service, project, from_links[service.name()]);
    translate_extra_hosts(service, rules);
  }
  warn_of_separation(services, rules);
}

}  // namespace simclock::scenario::compose
