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

constexpr std::string_view kOwnMachine =
    "each service is a machine of its own on the simulated network, and cannot share another's addresses or have "
    "none; leave this out, and reach services by name";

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
  if (const auto mode = service.find("network_mode"); mode && mode->text() == "bridge") {
    return {"docker0"};
  }
  std::set<std::string> names;
  for (const Field& network : service.entries_of("networks")) {
    names.insert(network.key());
  }
  return names.empty() ? std::set<std::string>{"default"} : names;
}

void check_keys(const Field& service, const Field& root, KeyRules& rules) {
  if (const auto mode = service.find("network_mode");
      mode && mode->text() != "bridge" && mode->text() != "default" && !mode->text().empty()) {
    mode->fail(kOwnMachine);
  }
  const auto declared = root.find("networks");
  for (const Field& network : service.entries_of("networks")) {
    if (network.key() != "default" && (!declared || declared->node().find(network.key()) == nullptr)) {
      network.fail("there is no such network under the top-level `networks`");
    }
    rules.sort(network, {.read = {"aliases", "ipv4_address", "gw_priority"},
                         .inert = {"priority"},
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

// A service's place on one network.
struct Endpoint {
  std::string network;  // As Docker calls it.
  std::optional<Field> settings;
  int64_t priority = 0;
  bool is_internal = false;
  bool has_ipv6 = false;
};

std::string docker_name_of(const std::string& key, const std::optional<Field>& network, const Project& project) {
  const auto external = network ? network->find("external") : std::nullopt;
  for (const auto& holder : {network, external}) {
    if (const auto name = holder && holder->is_map() ? holder->find("name") : std::nullopt;
        name && !name->text().empty()) {
      if (name->text() == "host" || name->text() == "none") {
        name->fail(kOwnMachine);
      }
      return name->text();
    }
  }
  return external && (external->is_map() || network->boolean_or("external", false)) ? key : project.name + "_" + key;
}

// In the order in which Docker's name server tries them.
std::vector<Endpoint> endpoints_of(const Field& service, const Field& root, const Project& project) {
  std::vector<Endpoint> endpoints;
  for (const std::string& key : networks_of(service)) {
    const auto network = root.find("networks") ? root.require("networks").find(key) : std::nullopt;
    const auto settings = service.find("networks") ? service.require("networks").find(key) : std::nullopt;
    if (network && !network->boolean_or("enable_ipv4", true)) {
      network->require("enable_ipv4").fail("guests reach each other only over IPv4");
    }
    endpoints.push_back({docker_name_of(key, network, project), settings,
                         settings ? settings->integer_or("gw_priority", 0, INT32_MIN, INT32_MAX) : 0,
                         network && network->boolean_or("internal", false),
                         network && network->boolean_or("enable_ipv6", false)});
  }
  std::ranges::stable_sort(endpoints, {}, [](const Endpoint& each) {
    return std::tuple(-each.priority, each.is_internal, each.is_internal || !each.has_ipv6, each.network);
  });
  return endpoints;
}

DocumentNode container_name_of(const Service& service, const Project& project) {
  if (const auto given = service.field.find("container_name"); given && !given->text().empty()) {
    if (service.may_be_several()) {
      given->fail("replicas cannot share one container's name");
    }
    return renamed(*given, "");
  }
  DocumentNode name = text_node(service.field, "", project.name + "-" + service.name() + "-{{index + 1}}");
  name.is_literal = false;
  return name;
}

void give_names(Service& service, const std::vector<Endpoint>& endpoints, const Project& project) {
  const Field& field = service.field;
  std::vector<DocumentNode> everywhere{text_node(field, "", service.name()), container_name_of(service, project)};
  if (service.replicas) {
    service.add(list_node(field, "aliases", {service.name()}));
  }
  if (const auto hostname = field.find("hostname");
      hostname && !hostname->text().empty() && !own_key(field, "hostname")) {
    service.add(renamed(*hostname, "hostname"));
    everywhere.push_back(renamed(*hostname, ""));
  }
  DocumentNode networks = map_node(field, "networks");
  for (const Endpoint& endpoint : endpoints) {
    if (networks.find(endpoint.network) == nullptr) {
      networks.children.emplace_back(list_node(field, endpoint.network, {})).children = everywhere;
    }
    for (const Field& alias : endpoint.settings ? endpoint.settings->items_of("aliases") : std::vector<Field>{}) {
      networks.find(endpoint.network)->children.push_back(renamed(alias, ""));
    }
  }
  service.add_to_container(std::move(networks));
}

// SERVICE[:ALIAS]
void translate_links(Service& service) {
  DocumentNode links = map_node(service.field, "links");
  for (const Field& link : service.field.items_of("links")) {
    const std::string other = link.text().substr(0, link.text().find(':'));
    for (const std::string& name : {link.text().substr(link.text().find(':') + 1), other + "-1"}) {
      std::erase_if(links.children, [&](const DocumentNode& earlier) { return earlier.key == name; });
      links.children.push_back(text_node(link, name, other));
    }
  }
  service.add_to_container(std::move(links));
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
                   fmt::format("{} and {} share no network, so as in Docker they cannot reach each other",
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
    rules.sort(network, {.read = {"ipam", "name", "external", "internal", "enable_ipv4"},
                         .inert = {"driver", "attachable", "labels"},
                         .ignored = {"driver_opts", "enable_ipv6"}});
    addresses.add_network(network, rules);
  }
  for (const Service& service : services) {
    check_keys(service.field, root, rules);
    if (const auto fixed = fixed_address_of(service)) {
      addresses.reserve(*fixed);
    }
  }
  for (Service& service : services) {
    give_addresses(service, addresses);
    give_names(service, endpoints_of(service.field, root, project), project);
    translate_links(service);
    translate_extra_hosts(service, rules);
  }
  warn_of_separation(services, rules);
}

}  // namespace simclock::scenario::compose
