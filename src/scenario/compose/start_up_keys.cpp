#include "scenario/compose/start_up_keys.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "scenario/compose/native_nodes.h"
#include "scenario/guests/process_reader.h"
#include "scenario/units.h"

namespace simclock::scenario::compose {
namespace {

// Empty if there is no check.
std::vector<std::string> command_of_test(std::vector<std::string> test) {
  if (test.empty() || test.front() == "NONE") {
    return {};
  }
  if ((test.front() != "CMD" && test.front() != "CMD-SHELL") || test.size() == 1) {
    throw InputError("a test that is a list is NONE, or else CMD or CMD-SHELL and a command");
  }
  if (test.front() == "CMD") {
    return {test.begin() + 1, test.end()};
  }
  test.front() = "-c";
  test.insert(test.begin(), "/bin/sh");
  return test;
}

void translate_health(Service& service, const rootfs::Config::Health& of_image, KeyRules& rules) {
  const auto own = service.field.find("healthcheck");
  const auto find = [&](const char* key) { return own ? own->find(key) : std::nullopt; };
  if (own) {
    rules.sort(*own, {.read = {"test", "interval", "timeout", "retries", "start_period", "start_interval", "disable"}});
  }
  std::vector<std::string> test;
  if (const auto given = find("test")) {
    test = given->is_list() ? read_words(*given) : std::vector<std::string>{"CMD-SHELL", given->text()};
  }
  const Field source = find("test").value_or(service.field.find("image").value_or(service.field));
  const auto command = source.blame([&] { return command_of_test(test.empty() ? of_image.test : test); });
  if (command.empty() || (own && own->boolean_or("disable", false)) || own_key(service.field, "ready")) {
    return;
  }
  DocumentNode ready = map_node(source, "ready", {list_node(source, "command", command)});
  // To Docker, 0 means the image's value, or else its own.
  const auto add_time = [&](const char* key, const char* native, Duration in_image, Duration usual) {
    const Duration given = find(key) ? find(key)->as(parse_duration) : 0s;
    const Duration time = given > 0s ? given : in_image > 0s ? in_image : usual;
    ready.children.push_back(text_node(find(key).value_or(source), native, fmt::format("{}ns", time.count())));
  };
  add_time("interval", "every", of_image.interval, 30s);
  add_time("timeout", "timeout", of_image.timeout, 30s);
  add_time("start_period", "start_period", of_image.start_period, 0s);
  add_time("start_interval", "start_interval", of_image.start_interval, 5s);
  // Docker's default of 3 would make a race of a short `interval`, so there is a limit only if one is given. See
  // journal/decisions/scenario/translating-compose.md.
  const int64_t given = own ? own->integer_or("retries", 0, 0, INT32_MAX) : 0;
  if (const int64_t retries = given > 0 ? given : of_image.retries; retries > 0) {
    ready.children.push_back(text_node(find("retries").value_or(source), "retries", std::to_string(retries)));
  }
  service.add(std::move(ready));
}

std::string parse_restart(const std::string& text) {
  // Tools that know only YAML 1.1 rewrite `no` as `false`.
  if (text == "no" || text == "false" || text.empty()) {
    return "never";
  }
  if (text == "always" || text == "unless-stopped") {
    return "always";
  }
  if (!text.starts_with("on-failure")) {
    throw InputError(fmt::format("'{}' is none of: no, always, on-failure, on-failure:N, unless-stopped", text));
  }
  return text == "on-failure:0" ? "on-failure" : text;
}

void translate_restart(Service& service, KeyRules& rules) {
  const auto deploy = service.field.find("deploy");
  if (const auto policy = deploy ? deploy->find("restart_policy") : std::nullopt) {
    rules.sort(*policy, {.read = {"condition", "max_attempts"}, .ignored = {"delay", "window"}});
    const auto condition = policy->find("condition");
    std::string restart = condition ? condition->text() : "any";
    restart = restart == "any" ? "always" : restart == "none" ? "no" : restart;
    if (const auto attempts = policy->find("max_attempts"); attempts && restart == "on-failure") {
      restart += fmt::format(":{}", attempts->integer(0, INT32_MAX));
    } else if (attempts) {
      rules.ignore(*attempts);
    }
    service.add(text_node(*policy, "restart", policy->blame([&] { return parse_restart(restart); })));
  } else if (const auto restart = service.field.find("restart")) {
    service.add(text_node(*restart, "restart", restart->as(parse_restart)));
  }
}

class Dependencies {
 public:
  Dependencies(std::span<const Service> services, const Field& project, KeyRules& rules)
      : project_(project), rules_(rules) {
    for (const Service& service : services) {
      by_name_.emplace(service.name(), &service);
    }
  }

  DocumentNode after(const Field& service) {
    DocumentNode after = map_node(service.find("depends_on").value_or(service), "after");
    for (const Field& need : service.entries_of("depends_on")) {
      rules_.sort(need, {.read = {"condition", "required"}, .inert = {"restart"}});
      if (const Service* other = find(need, need.key(), need.boolean_or("required", true))) {
        after.children.push_back(text_node(need, need.key(), condition_of(need, *other)));
      }
    }
    for (const Field& link : service.items_of("links")) {
      const std::string name = link.text().substr(0, link.text().find(':'));
      if (find(link, name, true) != nullptr && after.find(name) == nullptr) {
        after.children.push_back(text_node(link, name, "started"));
      }
    }
    return after;
  }

 private:
  [[nodiscard]] const Service* find(const Field& place, const std::string& name, bool is_required) const {
    const auto found = by_name_.find(name);
    if (found == by_name_.end() && is_required) {
      place.fail(project_.require("services").node().find(name) != nullptr
                     ? fmt::format("'{}' is in no profile that COMPOSE_PROFILES names", name)
                     : unknown_name("service", name, keys_of(by_name_)));
    }
    return found == by_name_.end() ? nullptr : found->second;
  }

  static std::string condition_of(const Field& need, const Service& other) {
    const auto given = need.find("condition");
    std::string condition = !given ? "started"
                                   : given->choice<const char*>({{"service_started", "started"},
                                                                 {"service_healthy", "ready"},
                                                                 {"service_completed_successfully", "completed"}});
    if (condition == "ready" && other.guest.find("ready") == nullptr && !own_key(other.field, "ready")) {
      given->fail(fmt::format("'{}' has no health check, so it would never be healthy", other.name()));
    }
    if (need.boolean_or("required", true) || condition == "started") {
      return condition;
    }
    return condition == "ready" ? "checked" : "ended";
  }

  Field project_;
  KeyRules& rules_;
  std::map<std::string, const Service*> by_name_;
};

}  // namespace

void translate_supervision(Service& service, KeyRules& rules) {
  translate_health(service, service.image ? service.image->config().health : rootfs::Config::Health{}, rules);
  translate_restart(service, rules);
  service.add(text_node(service.field, "expect", "warn"));
}

void translate_dependencies(std::span<Service> services, const Field& project, KeyRules& rules) {
  Dependencies dependencies(services, project, rules);
  std::set<std::pair<std::string, std::string>> awaited;
  for (Service& service : services) {
    if (DocumentNode after = dependencies.after(service.field); !after.children.empty()) {
      for (const DocumentNode& need : after.children) {
        awaited.emplace(need.key, need.text);
      }
      service.add(std::move(after));
    }
  }
  for (Service& service : services) {
    // With no limit it would never count as unhealthy, and those that can do without it would wait for ever.
    if (DocumentNode* ready = service.guest.find("ready"); ready != nullptr && ready->find("retries") == nullptr &&
                                                           awaited.contains({service.name(), "checked"}) &&
                                                           !awaited.contains({service.name(), "ready"})) {
      ready->children.push_back(text_node(service.field, "retries", "3"));
    }
    // A service that may fail hands on whatever it has written.
    for (const Mount& mount : service.mounts) {
      DocumentNode* after = service.guest.find("after");
      if (mount.giver != nullptr && awaited.contains({mount.giver->name(), "ended"})) {
        if (DocumentNode* need = after->find(mount.giver->name()); need == nullptr) {
          after->children.push_back(text_node(mount.written, mount.giver->name(), "ended"));
        } else if (need->text == "started" || need->text == "checked") {
          need->text = "ended";
        }
      }
    }
  }
}

}  // namespace simclock::scenario::compose
