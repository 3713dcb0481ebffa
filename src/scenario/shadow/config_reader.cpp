#include "scenario/shadow/config_reader.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "scenario/document/input_file.h"
#include "scenario/guests/cpu_reader.h"
#include "scenario/guests/guest_list.h"
#include "scenario/guests/name_reader.h"
#include "scenario/limits.h"
#include "scenario/shadow/graph_model.h"
#include "scenario/shadow/host_programs.h"
#include "scenario/shadow/quantities.h"

namespace simclock::scenario {
namespace {

constexpr std::string_view kOneGigabitSwitch = R"(graph [
  node [ id 0 host_bandwidth_up "1 Gbit" host_bandwidth_down "1 Gbit" ]
  edge [ source 0 target 0 latency "1 ms" ] ])";
constexpr uint32_t kFirstShadowAddress = 0x0b000001;

using Keys = std::initializer_list<std::string_view>;

// Shadow's files do not say which version they are for, but 3.0 dropped some keys and brought others.
bool is_for_shadow_2(const Field& root) {
  const auto has_any = [](const Field& map, Keys keys) {
    return std::ranges::any_of(keys, [&](std::string_view key) { return map.node().find(key) != nullptr; });
  };
  const auto experimental = root.find("experimental");
  bool has_old =
      has_any(root, {"host_defaults"}) || (experimental && has_any(*experimental, {"use_legacy_working_dir"}));
  bool has_new = has_any(root, {"host_option_defaults"});
  for (const Field& host : root.entries_of("hosts")) {
    has_old |= has_any(host, {"quantity", "options"});
    has_new |= has_any(host, {"host_options"});
    for (const Field& process : host.items_of("processes")) {
      const auto environment = process.find("environment");
      has_old |= has_any(process, {"quantity", "stop_time"}) || (environment && !environment->is_map());
      has_new |= has_any(process, {"expected_final_state", "shutdown_time", "shutdown_signal"});
    }
  }
  return has_old && !has_new;
}

struct ShadowHost {
  std::string name;
  Field field;
  size_t node = 0;
};

class ConfigReader {
 public:
  explicit ConfigReader(std::filesystem::path file) : file_(std::move(file)) {}

  Scenario read(const Field& root) && {
    sort_keys(root, "", {"general", "network", "hosts", "host_option_defaults"}, {"experimental", "host_defaults"});
    captured_by_default_ = read_host_options(root, "host_option_defaults", "", false);
    for_shadow_2_ = is_for_shadow_2(root);
    cpu_ = read_own_cpu(root, cpu_);
    const Field general = root.require("general");
    read_general(general);
    const Field network = root.require("network");
    sort_keys(network, "network.", {"graph", "use_shortest_path"}, {});
    direct_ = !network.boolean_or("use_shortest_path", true);
    const Field graph = network.require("graph");
    read_graph(graph);
    read_hosts(root.require("hosts"), general, graph);
    if (!ignored_.empty()) {
      scenario_.warnings.push_back(
          root.located(fmt::format("these Shadow keys are ignored: {}", fmt::join(ignored_, ", "))));
    }
    return std::move(scenario_);
  }

 private:
  // Refuses a key that is neither used nor known to be ignored, and notes those that are ignored.
  void sort_keys(const Field& map, const std::string& prefix, Keys used, Keys ignored) {
    std::vector<std::string_view> known(used);
    known.insert(known.end(), ignored);
    for (const Field& entry : map.entries()) {
      if (std::ranges::count(ignored, entry.key()) > 0) {
        ignore(entry, prefix);
      } else if (std::ranges::count(used, entry.key()) == 0 && !entry.key().starts_with("x-")) {
        entry.fail(unknown_name("key", entry.key(), known));
      }
    }
  }

  void ignore(const Field& entry, const std::string& prefix) {
    entry.node().is_overridden = true;
    if (!entry.is_map()) {
      ignored_.insert(prefix + entry.key());
      return;
    }
    for (const Field& inner : entry.entries()) {
      ignore(inner, prefix + entry.key() + ".");
    }
  }

  // Shadow has no key for what computing costs, and passes over those that start with x-.
  Cpu read_own_cpu(const Field& parent, const Cpu& otherwise) {
    const auto own = parent.find("x-simclock");
    if (own) {
      own->allow_keys({"cpu"});
    }
    const auto cpu = own ? own->find("cpu") : std::nullopt;
    return cpu ? read_cpu(*cpu, profiles_) : otherwise;
  }

  // Returns pcap_enabled, the only one that has an effect.
  bool read_host_options(const Field& parent, const std::string& key, const std::string& prefix, bool captured) {
    for (const Field& option : parent.entries_of(key)) {
      if (option.key() != "pcap_enabled") {
        ignore(option, prefix + key + ".");
      }
    }
    const auto options = parent.find(key);
    if (options) {
      options->node().inherit_overriding();
    }
    return options ? options->boolean_or("pcap_enabled", captured) : captured;
  }

  void read_general(const Field& general) {
    sort_keys(general, "general.", {"stop_time", "seed", "data_directory", "template_directory"},
              {"bootstrap_end_time", "heartbeat_interval", "log_level", "model_unblocked_syscall_latency",
               "parallelism", "progress"});
    scenario_.duration = general.require("stop_time").as([](const std::string& text) {
      return parse_run_length(with_shadow_unit(text, "s"));
    });
    general.read("seed", scenario_.seed, parse_seed);
    scenario_.ends_early = false;
    scenario_.epoch_seconds =
        std::chrono::sys_seconds(std::chrono::sys_days(std::chrono::January / 1 / 2000)).time_since_epoch().count();
    scenario_.shadow_folder = "shadow.data";
    general.read("data_directory", scenario_.shadow_folder, std::identity{});
  }

  void read_graph(const Field& graph) {
    // Shadow itself passes over any other key here, so published files have some.
    for (const Field& entry : graph.entries()) {
      if (entry.key() != "type" && entry.key() != "file" && entry.key() != "inline") {
        ignore(entry, "network.graph.");
      }
    }
    if (graph.require("type").choice<bool>({{"1_gbit_switch", true}, {"gml", false}})) {
      graph_ = parse_graph(kOneGigabitSwitch);
    } else if (const Field source = graph.require_one_of({"file", "inline"}); source.key() == "inline") {
      graph_ = source.as(parse_graph);
    } else {
      source.allow_keys({"path", "compression"});
      const auto compression = source.find("compression");
      const bool packed = compression && compression->choice<bool>({{"xz", true}});
      graph_ = source.require("path").as([&](const std::string& path) {
        const std::string contents = read_input_file(path_beside(file_, path));
        return parse_graph(packed ? decompress_xz(contents) : contents);
      });
    }
    for (size_t edge = 0; edge < graph_.edges.size(); ++edge) {
      if (graph_.edge_attributes.get(edge, {"jitter"}).find_first_of("123456789") != std::string_view::npos) {
        ignored_.insert("the graph's jitter");
      }
    }
  }

  // In order of name, as Shadow numbers them.
  std::vector<ShadowHost> list_hosts(const Field& field) {
    std::map<std::string_view, size_t> nodes;
    for (const std::string& id : graph_.node_ids) {
      nodes.emplace(id, nodes.size());
    }
    std::vector<ShadowHost> hosts;
    for (const Field& entry : field.entries()) {
      sort_keys(
          entry, "hosts.*.",
          {"network_node_id", "processes", "bandwidth_up", "bandwidth_down", "ip_addr", "quantity", "host_options"},
          {"options"});
      const Field node_id = entry.require("network_node_id");
      const auto node = nodes.find(node_id.text());
      if (node == nodes.end()) {
        node_id.fail(fmt::format("the graph has no node with the id {}", node_id.text()));
      }
      const int64_t quantity = entry.integer_or("quantity", 1, 0, kMaxGuests - std::ssize(hosts));
      for (int64_t copy = 1; copy <= quantity; ++copy) {
        hosts.push_back({quantity == 1 ? entry.key() : entry.key() + std::to_string(copy), entry, node->second});
      }
    }
    if (hosts.empty()) {
      field.fail("there are no hosts");
    }
    std::ranges::stable_sort(hosts, {}, &ShadowHost::name);
    return hosts;
  }

  void read_hosts(const Field& field, const Field& general, const Field& graph) {
    const std::vector<ShadowHost> hosts = list_hosts(field);
    std::vector<size_t> nodes;
    std::ranges::transform(hosts, std::back_inserter(nodes), &ShadowHost::node);
    Topology topology(scenario_.network);
    const std::vector<Attachment> attachments =
        graph.blame([&] { return model_shadow_graph(graph_, nodes, direct_, topology); });
    const std::vector<Ipv4Address> addresses = assign_addresses(hosts);

    Bundle bundle(file_, scenario_.bundle);
    const auto template_folder = read_template_folder(general);
    Surroundings surroundings =
        general.blame([&] { return Surroundings(bundle, scenario_.shadow_folder, template_folder); });
    HostPrograms programs(bundle, surroundings, for_shadow_2_);
    GuestList guest_list(scenario_.guests);
    for (size_t i = 0; i < hosts.size(); ++i) {
      Guest guest{.name = hosts[i].name,
                  .address = addresses[i],
                  .router = attachments[i].router,
                  .access = attachments[i].access,
                  .cpu = read_own_cpu(hosts[i].field, cpu_)};
      guest.keep =
          std::vector<std::string>{"*"};  // Shadow leaves all files, and its configuration could not ask for more.
      guest.access.bandwidth = read_bandwidth(hosts[i], "bandwidth_down");
      guest.set_upload_bandwidth(read_bandwidth(hosts[i], "bandwidth_up"));
      guest.captured = read_host_options(hosts[i].field, "host_options", "hosts.*.", captured_by_default_);
      if (guest.captured) {
        scenario_.trace = TraceLevel::kFull;
      }
      programs.read(hosts[i].field, guest);
      guest_list.add(std::move(guest), hosts[i].field);
    }
    field.blame([&] { surroundings.add_named_in_files(); });
    surroundings.fill_tmp(scenario_.guests);
    guest_list.check_connected(topology);
    scenario_.network.long_paths = true;  // Shadow's graph lowers no TTL.
  }

  [[nodiscard]] std::optional<std::string> read_template_folder(const Field& general) const {
    const auto field = general.find("template_directory");
    std::error_code absent;
    if (field && !std::filesystem::is_directory(path_beside(file_, field->text()), absent)) {
      field->fail(fmt::format("there is no folder {}", path_beside(file_, field->text()).string()));
    }
    return field ? std::optional(field->text()) : std::nullopt;
  }

  // Those that are not given count up from 11.0.0.1, leaving out any that end in .0 or .255.
  static std::vector<Ipv4Address> assign_addresses(const std::vector<ShadowHost>& hosts) {
    std::vector<Ipv4Address> addresses(hosts.size());
    std::set<uint32_t> given;
    for (size_t i = 0; i < hosts.size(); ++i) {
      hosts[i].field.read("ip_addr", addresses[i], parse_address);
      given.insert(addresses[i].value);
    }
    uint32_t next = kFirstShadowAddress;
    for (Ipv4Address& address : addresses) {
      for (; address.value == 0; ++next) {
        const bool usable = next % 256 != 0 && next % 256 != 255 && !given.contains(next);
        address.value = usable ? next : 0;
      }
    }
    return addresses;
  }

  [[nodiscard]] Bandwidth read_bandwidth(const ShadowHost& host, const std::string& key) const {
    if (const auto own = host.field.find(key)) {
      return own->as(parse_shadow_bandwidth);
    }
    const std::string of_node(graph_.node_attributes.get(host.node, {"host_" + key, key}));
    if (of_node.empty()) {
      host.field.fail(fmt::format("'{0}' is missing, and the host's node has no host_{0}", key));
    }
    return host.field.blame([&] { return parse_shadow_bandwidth(of_node); });
  }

  std::filesystem::path file_;
  Scenario scenario_;
  ProfileFiles profiles_{file_, scenario_.profiles};
  Cpu cpu_{.model = Cpu::Model::kFree};
  Graph graph_;
  bool for_shadow_2_ = false;
  bool direct_ = false;
  bool captured_by_default_ = false;
  std::set<std::string> ignored_;
};

}  // namespace

bool is_shadow_config(const Document& document) {
  const Field root = document.root();
  return !root.find("guests") && (root.find("general") || (root.find("hosts") && root.find("network")));
}

Scenario read_shadow_config(const Document& document, const std::filesystem::path& file) {
  return ConfigReader(file).read(document.root());
}

}  // namespace simclock::scenario
