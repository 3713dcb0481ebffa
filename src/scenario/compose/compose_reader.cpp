#include "scenario/compose/compose_reader.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "scenario/compose/images.h"
#include "scenario/compose/long_forms.h"
#include "scenario/compose/merging.h"
#include "scenario/compose/mount_keys.h"
#include "scenario/compose/mount_plan.h"
#include "scenario/compose/native_nodes.h"
#include "scenario/compose/network_keys.h"
#include "scenario/compose/process_keys.h"
#include "scenario/compose/project.h"
#include "scenario/compose/sharing.h"
#include "scenario/compose/start_up_keys.h"
#include "scenario/limits.h"

namespace simclock::scenario::compose {
namespace {

namespace fs = std::filesystem;
using Kind = DocumentNode::Kind;

// What --set gives, by when it takes effect.
struct Flags {
  explicit Flags(const std::vector<std::string>& written) {
    static const RE2 kOfCompose(R"((services|networks|volumes|configs|secrets|x-[^.]*)(\..*)?)");
    for (Assignment& flag : parse_assignments(written)) {
      if (flag.path.starts_with("env.")) {
        flag.path.erase(0, flag.path.find('.') + 1);
        values[flag.path] = flag.value;
        of_variables.push_back(flag);
        continue;
      }
      flag.path.insert(0, RE2::FullMatch(flag.path, kOfCompose) ? "" : "x-simclock.");
      const bool is_own = flag.path.find("x-simclock") != std::string::npos;
      (flag.path.starts_with("x-") && !flag.path.starts_with("x-simclock") ? of_anchors : of_project).push_back(flag);
      (is_own ? of_own_keys : of_compose_keys).push_back(flag);
    }
  }

  Values values;
  std::vector<Assignment> of_variables;
  std::vector<Assignment> of_anchors;
  std::vector<Assignment> of_project;
  // The last two again, by which document shows whether they are used.
  std::vector<Assignment> of_own_keys;
  std::vector<Assignment> of_compose_keys;
};

// x-simclock.guests.db is another way to write services.db.x-simclock.
void hand_down_own_keys(DocumentNode& root) {
  DocumentNode* own = root.find("x-simclock");
  DocumentNode* guests = own == nullptr ? nullptr : own->find("guests");
  DocumentNode* services = root.find("services");
  if (guests == nullptr || services == nullptr) {
    return;
  }
  for (DocumentNode& guest : std::exchange(guests->children, {})) {
    if (DocumentNode* service = services->find(guest.key)) {
      guest.key = "x-simclock";
      merge(*service, {.kind = Kind::kMap, .key = service->key, .children = {guest}, .origin = guest.origin});
    } else {
      guests->children.push_back(std::move(guest));
    }
  }
}

void sort_keys_of_service(const Field& service, KeyRules& rules) {
  constexpr std::string_view kNoDevices = "a guest has none of the host's devices";
  constexpr std::string_view kNoDaemon = "there is no Docker daemon, and nothing outside the run can be reached";
  constexpr std::string_view kNoHooks =
      "hooks are not run; put the command into the service's own, or into an `exec` event";
  rules.sort(
      service,
      {.read = {"image",       "build",      "platform",  "command",        "entrypoint",  "environment",
                "env_file",    "user",       "group_add", "working_dir",    "stop_signal", "cpus",
                "cpu_count",   "cpuset",     "cpu_quota", "cpu_period",     "mem_limit",   "blkio_config",
                "sysctls",     "deploy",     "scale",     "profiles",       "healthcheck", "restart",
                "depends_on",  "links",      "hostname",  "container_name", "networks",    "network_mode",
                "extra_hosts", "volumes",    "tmpfs",     "shm_size",       "read_only",   "configs",
                "secrets",     "pid",        "ipc",       "cap_add",        "cap_drop",    "ulimits",
                "pids_limit",  "stdin_open", "x-simclock"},
       .inert = {"init", "expose", "labels", "label_file", "annotations", "logging", "attach", "develop", "pull_policy",
                 "pull_refresh_after", "isolation", "credential_spec"},
       .ignored = {"ports",
                   "privileged",
                   "security_opt",
                   "userns_mode",
                   "uts",
                   "cgroup",
                   "cgroup_parent",
                   "runtime",
                   "tty",
                   "stop_grace_period",
                   "pre_stop",
                   "dns",
                   "dns_opt",
                   "dns_search",
                   "domainname",
                   "mac_address",
                   "cpu_percent",
                   "cpu_shares",
                   "cpu_rt_period",
                   "cpu_rt_runtime",
                   "mem_reservation",
                   "mem_swappiness",
                   "memswap_limit",
                   "oom_kill_disable",
                   "oom_score_adj",
                   "storage_opt",
                   "device_cgroup_rules"},
       .refused = {{"devices", kNoDevices},
                   {"gpus", kNoDevices},
                   {"provider", kNoDaemon},
                   {"models", kNoDaemon},
                   {"use_api_socket", kNoDaemon},
                   {"external_links", kNoDaemon},
                   {"umask", "a service starts with the umask 022; set another in its command"},
                   {"pre_start", kNoHooks},
                   {"post_start", kNoHooks},
                   {"volumes_from", "each service is a machine with a disk of its own, and cannot see another's"}}});
  for (const char* key : {"pid", "ipc"}) {
    if (const auto mode = service.find(key); mode && mode->text().find(':') != std::string::npos) {
      mode->fail("each service is a machine of its own, and shares neither processes nor memory with another");
    } else if (mode) {
      rules.ignore(*mode);
    }
  }
  if (const auto disk = service.find("blkio_config")) {
    constexpr std::string_view kOwnDisk = "a guest has a disk of its own; give its speed under `x-simclock.disk`";
    rules.sort(*disk, {.ignored = {"weight", "weight_device"},
                       .refused = {{"device_read_bps", kOwnDisk},
                                   {"device_write_bps", kOwnDisk},
                                   {"device_read_iops", kOwnDisk},
                                   {"device_write_iops", kOwnDisk}}});
  }
  if (const auto deploy = service.find("deploy")) {
    rules.sort(*deploy, {.read = {"replicas", "resources", "restart_policy"},
                         .inert = {"labels", "update_config", "rollback_config"},
                         .ignored = {"mode", "placement", "endpoint_mode"}});
  }
  if (const auto own = service.find("x-simclock")) {
    std::ignore = own->entries();
  }
}

bool is_in_a_profile(const Field& service, const std::vector<std::string>& active) {
  const std::vector<Field> own = service.items_of("profiles");
  return own.empty() || std::ranges::count(active, "*") > 0 ||
         std::ranges::any_of(own, [&](const Field& name) { return std::ranges::count(active, name.text()) > 0; });
}

Service counted(const Field& field) {
  Service service{field, map_node(field, field.key(), {map_node(field, "container")}), field.find("scale"), 1};
  const auto deploy = field.find("deploy");
  if (const auto replicas = deploy ? deploy->find("replicas") : std::nullopt) {
    if (service.replicas && service.replicas->text() != replicas->text()) {
      service.replicas->fail("deploy.replicas gives another number");
    }
    service.replicas = replicas;
  }
  if (const auto own = own_key(field, "count")) {
    service.replicas = own;
  } else if (service.replicas) {
    service.add(renamed(*service.replicas, "count"));
  }
  if (service.replicas) {
    const bool is_template = own_key(field, "count") && service.replicas->text().find("{{") != std::string::npos;
    service.count = is_template ? std::nullopt : std::optional(service.replicas->integer(0, kMaxGuests));
  }
  return service;
}

std::vector<Service> active_services(const Field& root, const Variables& variables, KeyRules& rules) {
  std::vector<std::string> profiles;
  boost::split(profiles, variables.find("COMPOSE_PROFILES").value_or(""), boost::is_any_of(", "));
  std::vector<Service> services;
  for (const Field& field : root.require("services").entries()) {
    if (is_in_a_profile(field, profiles)) {
      sort_keys_of_service(field, rules);
      services.push_back(counted(field));
      continue;
    }
    for (const Field& entry : field.entries()) {
      entry.node().is_overridden = entry.key() != "profiles";
    }
  }
  if (services.empty() && !own_key(root, "guests")) {
    root.require("services").fail("there is no service, or none in a profile that COMPOSE_PROFILES names");
  }
  // As in Compose, their order in the files means nothing.
  std::ranges::sort(services, {}, &Service::name);
  return services;
}

// So that messages say where each part was written, wherever it is put.
DocumentNode copy_of(const DocumentNode& own) {
  DocumentNode copy = own;
  copy.written_as = &own;
  std::ranges::transform(own.children, copy.children.begin(), copy_of);
  return copy;
}

DocumentNode with_own_keys(Service service) {
  const auto given = service.field.find("x-simclock");
  if (!given) {
    return std::move(service.guest);
  }
  DocumentNode own = copy_of(given->node());
  if (DocumentNode* cpu = own.find("cpu");
      cpu != nullptr && cpu->kind == Kind::kScalar && service.guest.find("cpu") != nullptr) {
    cpu->children = {*cpu};
    cpu->children.front().key = "model";
    cpu->kind = Kind::kMap;
  }
  if (DocumentNode* more = own.find("aliases"); more != nullptr && service.guest.find("aliases") != nullptr) {
    DocumentNode& aliases = *service.guest.find("aliases");
    std::ranges::copy(more->kind == Kind::kList ? std::span(more->children) : std::span(more, 1),
                      std::back_inserter(aliases.children));
    *more = aliases;
  }
  merge_own_keys(service.guest, std::move(own));
  return std::move(service.guest);
}

DocumentNode translate(const Field& root, const Project& project, const fs::path& file, const Overrides& overrides,
                       KeyRules& rules) {
  rules.sort(root, {.read = {"services", "networks", "volumes", "configs", "secrets", "name", "x-simclock"},
                    .inert = {"version"},
                    .refused = {{"models", "nothing outside the run can be reached"},
                                {"jobs", "only services are run; a service may exit, and others may wait for that"}}});
  std::vector<Service> services = active_services(root, project.variables, rules);
  for (Service& service : services) {
    translate_process(service, file, project.variables_of(service.name()), rules);
  }
  translate_networks(services, root, project, rules);
  read_mounts(services, root, project, file, rules);
  hand_mounts_on(services, rules);
  // After all that needs no image, since those take a while to make.
  Images images(overrides.images, project.name);
  for (Service& service : services) {
    images.translate(service, rules);
    translate_supervision(service, rules);
  }
  plan_mounts(services, rules);
  translate_dependencies(services, root, rules);

  const auto own = root.find("x-simclock");
  DocumentNode native = map_node(own.value_or(root), "", {map_node(root.require("services"), "guests")});
  for (Service& service : services) {
    native.children.front().children.push_back(with_own_keys(std::move(service)));
  }
  if (own) {
    std::ignore = own->entries();
    merge_own_keys(native, copy_of(own->node()));
  }
  if (!overrides.duration && !own_key(root, "duration")) {
    own.value_or(root).fail("say how long it may run, with --duration 60s or with x-simclock: {duration: 60s}");
  }
  return native;
}

}  // namespace

bool is_compose_file(const std::string& text, const fs::path& file) {
  // Most scenarios need not be parsed twice. In UTF-16 each letter has a zero beside it.
  static const RE2 kMayBe(R"(services|include|\x00)", RE2::Latin1);
  if (!RE2::PartialMatch(text, kMayBe)) {
    return false;
  }
  const DocumentNode root = parse_yaml(text, {std::make_shared<std::string>(file), 1}, {}, Tags::kOfCompose);
  const auto has = [&](const char* key) { return root.find(key) != nullptr; };
  return (has("services") || has("include")) && !has("guests") && !has("general");
}

Translation::Translation(const std::string& text, const fs::path& file, const Overrides& overrides) {
  const Flags flags(overrides.assignments);
  Variables::Log log;
  Project project = load_project(text, file, flags.of_anchors, Variables(flags.values, log));
  for (const Assignment& flag : flags.of_project) {
    assign(project.root, flag);
    spell_out_project(project.root, "");
  }
  hand_down_own_keys(project.root);
  const Field root = written_.emplace(std::move(project.root), flags.of_compose_keys).root();
  KeyRules rules;
  native_.emplace(translate(root, project, file, overrides, rules), flags.of_own_keys);
  written_->refuse_idle_assignments();
  for (const Assignment& flag : flags.of_variables) {
    if (!log.sought.contains(flag.path)) {
      flag.origin.fail(fmt::format("nothing uses ${{{}}}, so the flag would change nothing", flag.path));
    }
  }
  if (!log.blank.empty()) {
    rules.warn(root, fmt::format("these variables are not set, and count as empty: {}", fmt::join(log.blank, ", ")));
  }
  warnings_ = rules.warnings(root);
}

}  // namespace simclock::scenario::compose
