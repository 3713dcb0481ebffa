#include "scenario/compose/process_keys.h"

#include <fmt/format.h>
#include <re2/re2.h>
#include <set>

#include <bitset>
#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>

#include "scenario/compose/command_words.h"
#include "scenario/compose/env_file.h"
#include "scenario/compose/native_nodes.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"
#include "scenario/guests/process_reader.h"
#include "scenario/limits.h"

namespace simclock::scenario::compose {
namespace {

namespace fs = std::filesystem;

void translate_command(Service& service, KeyRules& rules) {
  for (const auto& [key, native] : {std::pair{"entrypoint", "entrypoint"}, {"command", "args"}}) {
    const auto command = service.field.find(key);
    if (!command || own_key(service.field, "run")) {
      continue;
    }
    const CommandWords split = command->is_list() ? CommandWords{read_words(*command)} : command->as(split_command);
    if (!split.dropped.empty()) {
      rules.warn(*command, fmt::format("as in Docker Compose, no shell runs this, so '{:.40}' is left out; use sh -c",
                                       split.dropped));
    }
    const DocumentNode* entrypoint = service.guest.find("entrypoint");
    if (command->key() == "command" && split.words.empty() && (entrypoint == nullptr || entrypoint->children.empty())) {
      rules.warn(*command, "as in Docker, an empty command leaves the image's in force; an `entrypoint` drops that");
    }
    service.add(list_node(*command, native, split.words));
  }
}

Values read_env_files(const Field& service, const fs::path& file, const Variables& variables, KeyRules& rules) {
  Values values;
  // As in Compose, a file that is named again keeps its first place and takes its last settings.
  std::vector<Field> entries;
  for (const Field& entry : service.items_of("env_file")) {
    rules.sort(entry, {.read = {"path", "required", "format"}});
    const auto path_of = [](const Field& each) { return each.require("path").text(); };
    if (const auto same = std::ranges::find(entries, path_of(entry), path_of); same != entries.end()) {
      *same = entry;
    } else {
      entries.push_back(entry);
    }
  }
  for (const Field& entry : entries) {
    const fs::path path = path_beside(file, entry.require("path").text());
    if (std::error_code unreachable; !entry.boolean_or("required", true) && !fs::exists(path, unreachable)) {
      InputLog::note_absence(path);
      continue;
    }
    const auto given = entry.find("format");
    const EnvFormat format = given ? given->choice<EnvFormat>({{"raw", EnvFormat::kRaw}}) : EnvFormat::kUsual;
    entry.blame([&] { read_env_file(path, variables, values, format); });
  }
  return values;
}

void translate_environment(Service& service, const fs::path& file, Variables variables, KeyRules& rules) {
  DocumentNode env = map_node(service.field, "env");
  DocumentNode unset = list_node(service.field, "unset", {});
  Values own;
  for (const Field& entry : service.field.entries_of("environment")) {
    const bool is_inherited = entry.node().kind == DocumentNode::Kind::kNull;
    if (const auto value = is_inherited ? variables.find(entry.key()) : entry.text()) {
      env.children.push_back(text_node(entry, entry.key(), *value));
      own.emplace(entry.key(), *value);
    } else {
      unset.children.push_back(text_node(entry, "", entry.key()));
    }
  }
  service.add_to_container(std::move(unset));
  variables.add(own);
  const auto environment = service.field.find("environment");
  for (const auto& [name, value] : read_env_files(service.field, file, variables, rules)) {
    if (!environment || environment->node().find(name) == nullptr) {
      env.children.push_back(text_node(service.field.require("env_file"), name, value));
    }
  }
  service.add(std::move(env));
}

double parse_cpus(const std::string& text) {
  double cpus = 0;
  if (!RE2::FullMatch(text, R"((\d+\.?\d*|\.\d+))", &cpus)) {
    throw InputError(fmt::format("'{}' is not a number of CPUs, such as 2 or 0.5", text));
  }
  return cpus;
}

double count_cpuset(const std::string& text) {
  static const RE2 kRange(R"((\d+)(?:-(\d+))?(?:,|$))");
  std::bitset<kMaxCores> chosen;
  for (re2::StringPiece rest(text); !rest.empty();) {
    uint16_t first = 0;
    std::string last;
    if (!RE2::Consume(&rest, kRange, &first, &last) || last.size() > 4 ||
        std::max<int>(first, last.empty() ? 0 : std::stoi(last)) >= kMaxCores) {
      throw InputError(fmt::format("'{}' is not a set of CPUs, such as 0-3 or 0,2", text));
    }
    for (int cpu = first; cpu <= (last.empty() ? first : std::stoi(last)); ++cpu) {
      chosen.set(cpu);
    }
  }
  return static_cast<double>(chosen.count());
}

// A container may use all its host's cores until its quota is gone. No file says how many those are, so without a
// `cpuset` the guest has as many as its quota can fill, which is also how many Java and Go would use.
void translate_cpus(Service& service, const std::optional<Field>& limits) {
  using Limit = std::optional<std::pair<double, Field>>;
  constexpr int64_t kUsualPeriod = 100'000;
  const Field& field = service.field;
  const auto offer = [&](Limit& least, const std::optional<Field>& limit, const auto& parse) {
    if (const double cpus = limit ? limit->as(parse) : 0; cpus > 0 && (!least || cpus < least->first)) {
      least.emplace(cpus, *limit);
    }
  };
  Limit cores;
  offer(cores, field.find("cpu_count"), parse_cpus);
  offer(cores, field.find("cpuset"), count_cpuset);
  Limit quota;
  offer(quota, field.find("cpus"), parse_cpus);
  offer(quota, limits ? limits->find("cpus") : std::nullopt, parse_cpus);
  const int64_t given_period = field.integer_or("cpu_period", 0, 0, INT32_MAX);
  const int64_t period = given_period > 0 ? given_period : kUsualPeriod;
  offer(quota, field.find("cpu_quota"),
        [&](const std::string& text) { return text == "-1" ? 0 : parse_cpus(text) / static_cast<double>(period); });
  if (!cores && !quota) {
    return;
  }
  const auto& [count, source] = cores ? *cores : *quota;
  DocumentNode cpu = map_node(source, "cpu", {text_node(source, "cores", fmt::format("{:.0f}", std::ceil(count)))});
  if (quota) {
    cpu.children.push_back(text_node(quota->second, "quota", fmt::format("{:.3f}", quota->first)));
  }
  if (quota && period != kUsualPeriod) {
    cpu.children.push_back(text_node(field.require("cpu_period"), "period", fmt::format("{}us", period)));
  }
  service.add(std::move(cpu));
}

void translate_pids(Service& service, const std::optional<Field>& limits) {
  const auto plain = service.field.find("pids_limit");
  if (const auto pids = limits && limits->find("pids") ? limits->find("pids") : plain) {
    if (plain && plain->text() != "0" && plain->text() != pids->text()) {
      plain->fail("deploy.resources.limits.pids gives another limit");
    }
    service.add_to_container(renamed(*pids, "pids_limit"));
  }
}

void translate_ulimits(Service& service, KeyRules& rules) {
  DocumentNode all = map_node(service.field, "ulimits");
  for (const Field& limit : service.field.given_entries_of("ulimits")) {
    if (limit.is_map()) {
      rules.sort(limit, {.read = {"soft", "hard"}});
      all.children.push_back(map_node(
          limit, limit.key(), {renamed(limit.require("soft"), "soft"), renamed(limit.require("hard"), "hard")}));
    } else {
      all.children.push_back(renamed(limit, limit.key()));
    }
  }
  service.add_to_container(std::move(all));
}

// Docker's root lacks these, with which it could pass the service's `ulimits`.
std::set<std::string> capabilities_past_ulimits(const Field& service) {
  std::set<std::string> names;
  for (const Field& limit : service.entries_of("ulimits")) {
    names.insert("SYS_RESOURCE");
    if (limit.key() == "memlock") {
      names.insert("IPC_LOCK");
    } else if (limit.key() == "nice" || limit.key() == "rtprio") {
      names.insert("SYS_NICE");
    }
  }
  for (const Field& added : service.items_of("cap_add")) {
    std::erase_if(
        names, [&](const std::string& name) { return RE2::FullMatch(added.text(), "(?i:ALL|(CAP_)?" + name + ")"); });
  }
  return names;
}

void translate_capabilities(Service& service, KeyRules& rules) {
  const std::set<std::string> withheld = capabilities_past_ulimits(service.field);
  if ((service.field.items_of("cap_drop").empty() && withheld.empty()) ||
      service.field.boolean_or("privileged", false)) {
    if (const auto added = service.field.find("cap_add")) {
      rules.ignore(*added);
    }
    return;
  }
  for (const char* key : {"cap_add", "cap_drop"}) {
    DocumentNode list = list_node(service.field, key, {});
    for (const Field& name : service.field.items_of(key)) {
      list.children.push_back(renamed(name, ""));
    }
    if (std::string_view(key) == "cap_drop") {
      for (const std::string& name : withheld) {
        list.children.push_back(text_node(service.field, "", name));
      }
    }
    service.add_to_container(std::move(list));
  }
}

void translate_input(Service& service) {
  for (const char* key : {"stdin_open", "tty"}) {
    if (service.field.boolean_or(key, false)) {
      return service.add_to_container(text_node(service.field.require(key), "stdin_open", "true"));
    }
  }
}

void translate_limits(Service& service, KeyRules& rules) {
  const auto deploy = service.field.find("deploy");
  const auto resources = deploy ? deploy->find("resources") : std::nullopt;
  const auto limits = resources ? resources->find("limits") : std::nullopt;
  if (resources) {
    rules.sort(*resources, {.read = {"limits", "reservations"}});
  }
  if (const auto reserved = resources ? resources->find("reservations") : std::nullopt) {
    rules.sort(*reserved, {.ignored = {"cpus", "memory", "generic_resources"},
                           .refused = {{"devices", "a guest has none of the host's devices"}}});
  }
  if (limits) {
    rules.sort(*limits, {.read = {"cpus", "memory", "pids"}});
  }
  translate_cpus(service, limits);
  translate_pids(service, limits);
  translate_ulimits(service, rules);
  const auto memory = limits && limits->find("memory") ? limits->find("memory") : service.field.find("mem_limit");
  const uint64_t bytes = memory && memory->text() != "-1" ? memory->as(parse_size) : 0;
  if (const auto other = service.field.find("mem_limit"); other && bytes > 0 && other->as(parse_size) != bytes) {
    other->fail("deploy.resources.limits.memory gives another limit");
  }
  if (bytes > 0) {
    service.add(text_node(*memory, "memory", std::to_string(bytes)));
  }
}

void translate_sysctls(Service& service, KeyRules& rules) {
  const auto sysctls = service.field.find("sysctls");
  const auto kind = own_key(service.field, "kind");
  if (sysctls && kind && kind->text() == "vm") {
    DocumentNode settings = map_node(*sysctls, "sysctl");
    for (const Field& setting : sysctls->entries()) {
      settings.children.push_back(renamed(setting, setting.key()));
    }
    service.add(std::move(settings));
  } else if (sysctls) {
    rules.ignore(*sysctls);
  }
}

}  // namespace

void translate_process(Service& service, const fs::path& file, const Variables& variables, KeyRules& rules) {
  const Field& field = service.field;
  translate_command(service, rules);
  translate_environment(service, file, variables, rules);
  for (const auto& [key, native] : {std::pair{"user", "user"}, {"working_dir", "workdir"}}) {
    if (const auto value = field.find(key); value && !value->text().empty()) {
      service.add(renamed(*value, native));
    }
  }
  if (const auto signal = field.find("stop_signal")) {
    service.add(text_node(*signal, "stop_signal", boost::to_upper_copy(signal->text())));
  }
  if (const auto groups = field.find("group_add")) {
    DocumentNode list = list_node(*groups, "groups", {});
    for (const Field& group : groups->items()) {
      list.children.push_back(renamed(group, ""));
    }
    service.add(std::move(list));
  }
  translate_capabilities(service, rules);
  translate_input(service);
  translate_limits(service, rules);
  translate_sysctls(service, rules);
}

}  // namespace simclock::scenario::compose
