#include "scenario/guests/container_reader.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <map>
#include <set>

#include "base/ascii.h"
#include "scenario/document/budget.h"
#include "scenario/guests/copies.h"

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

ResourceLimit read_limit(const Field& field) {
  static const std::map<std::string, int> kResources{
      {"as", RLIMIT_AS},           {"core", RLIMIT_CORE},         {"cpu", RLIMIT_CPU},
      {"data", RLIMIT_DATA},       {"fsize", RLIMIT_FSIZE},       {"locks", RLIMIT_LOCKS},
      {"memlock", RLIMIT_MEMLOCK}, {"msgqueue", RLIMIT_MSGQUEUE}, {"nice", RLIMIT_NICE},
      {"nofile", RLIMIT_NOFILE},   {"nproc", RLIMIT_NPROC},       {"rss", RLIMIT_RSS},
      {"rtprio", RLIMIT_RTPRIO},   {"rttime", RLIMIT_RTTIME},     {"sigpending", RLIMIT_SIGPENDING},
      {"stack", RLIMIT_STACK}};
  const auto found = kResources.find(lower_case(field.key()));
  if (found == kResources.end()) {
    field.fail(unknown_name("limit", field.key(), keys_of(kResources)));
  }
  if (field.is_map()) {
    field.allow_keys({"soft", "hard"});
  }
  const auto value_of = [&](const char* key) {
    // -1 becomes RLIM_INFINITY.
    return static_cast<uint64_t>((field.is_map() ? field.require(key) : field).integer(-1, INT64_MAX));
  };
  if (value_of("soft") > value_of("hard")) {
    field.fail("the soft limit is above the hard one");
  }
  const uint64_t most = found->second == RLIMIT_NOFILE ? ResourceLimit::kMostOpenFiles : RLIM_INFINITY;
  return {found->second, std::min(value_of("soft"), most), std::min(value_of("hard"), most)};
}

// By their numbers.
constexpr auto kCapabilities = std::to_array<std::string_view>({"chown",
                                                                "dac_override",
                                                                "dac_read_search",
                                                                "fowner",
                                                                "fsetid",
                                                                "kill",
                                                                "setgid",
                                                                "setuid",
                                                                "setpcap",
                                                                "linux_immutable",
                                                                "net_bind_service",
                                                                "net_broadcast",
                                                                "net_admin",
                                                                "net_raw",
                                                                "ipc_lock",
                                                                "ipc_owner",
                                                                "sys_module",
                                                                "sys_rawio",
                                                                "sys_chroot",
                                                                "sys_ptrace",
                                                                "sys_pacct",
                                                                "sys_admin",
                                                                "sys_boot",
                                                                "sys_nice",
                                                                "sys_resource",
                                                                "sys_time",
                                                                "sys_tty_config",
                                                                "mknod",
                                                                "lease",
                                                                "audit_write",
                                                                "audit_control",
                                                                "setfcap",
                                                                "mac_override",
                                                                "mac_admin",
                                                                "syslog",
                                                                "wake_alarm",
                                                                "block_suspend",
                                                                "audit_read",
                                                                "perfmon",
                                                                "bpf",
                                                                "checkpoint_restore"});
constexpr uint64_t kAllCapabilities = (uint64_t{1} << kCapabilities.size()) - 1;

uint64_t read_capabilities(const std::vector<Field>& names) {
  uint64_t set = 0;
  for (const Field& field : names) {
    std::string name = lower_case(field.text());
    name.erase(0, name.starts_with("cap_") ? name.find('_') + 1 : 0);
    if (name == "all") {
      set = kAllCapabilities;
    } else if (const auto* const found = std::ranges::find(kCapabilities, name); found != kCapabilities.end()) {
      set |= uint64_t{1} << (found - kCapabilities.begin());
    } else {
      field.fail(unknown_name("capability", name, kCapabilities));
    }
  }
  return set;
}

// As in Docker, `cap_add` wins unless it says ALL. Then `cap_drop` does, unless it says so too.
uint64_t read_dropped_capabilities(const Field& container) {
  const uint64_t added = read_capabilities(container.items_of("cap_add"));
  const uint64_t dropped = read_capabilities(container.items_of("cap_drop"));
  return added == kAllCapabilities && dropped != kAllCapabilities ? dropped : dropped & ~added;
}

// A copy travels as packets, so each such pair gets a network of its own. Their programs do not run at the same time.
void join_givers_and_takers(std::span<const Guest> guests, uint32_t next,
                            std::vector<std::vector<uint32_t>>& networks) {
  for (GuestId taker = 0; taker < guests.size(); ++taker) {
    for (const std::string& name : givers_to(guests[taker])) {
      auto& of_giver = networks[std::ranges::find(guests, name, &Guest::name) - guests.begin()];
      if (are_apart(of_giver, networks[taker])) {
        of_giver.push_back(next);
        networks[taker].push_back(next++);
      }
    }
  }
}

}  // namespace

void read_container(const Field& field, Guest& guest) {
  const auto given = field.find("container");
  if (!given) {
    return;
  }
  given->allow_keys({"networks", "links", "unset", "ulimits", "pids_limit", "cap_add", "cap_drop", "stdin_open"});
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
  for (const Field& limit : given->entries_of("ulimits")) {
    container.bounds.limits.push_back(read_limit(limit));
  }
  container.bounds.dropped_capabilities = read_dropped_capabilities(*given);
  container.most_tasks = std::max<int64_t>(0, given->integer_or("pids_limit", 0, -1, INT32_MAX));
  if (const auto kind = field.find("kind"); container.most_tasks > 0 && kind && kind->text() == "vm") {
    given->require("pids_limit")
        .fail("a VM has no control groups; leave this out, or give a user other than root `ulimits.nproc`");
  }
  container.has_open_input = given->boolean_or("stdin_open", false);
}

std::vector<std::vector<uint32_t>> number_container_networks(std::span<const Guest> guests) {
  std::map<std::string, uint32_t> numbers;
  std::vector<std::vector<uint32_t>> by_guest;
  for (const Guest& guest : guests) {
    std::vector<uint32_t>& own = by_guest.emplace_back();
    for (const auto& [network, names] : guest.scoped_names().networks) {
      own.push_back(numbers.emplace(network, numbers.size()).first->second);
    }
  }
  const std::set<std::vector<uint32_t>> kinds(by_guest.begin(), by_guest.end());
  for (const auto& kind : kinds) {
    if (std::ranges::any_of(kinds, [&](const auto& other) { return are_apart(kind, other); })) {
      join_givers_and_takers(guests, numbers.size(), by_guest);
      return by_guest;
    }
  }
  return {};
}

}  // namespace simclock::scenario
