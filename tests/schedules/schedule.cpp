#include "schedules/schedule.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/agent/agent.h"
#include "cluster/detached/departure.h"
#include "cluster/detached/mender.h"
#include "cluster/detached/warden.h"
#include "cluster/protocol/epoch_driver.h"

namespace simclock::schedules {
namespace {

constexpr uint16_t kPort = 7400;

std::type_index type_of(const auto& message) {
  return std::visit([](const auto& body) { return std::type_index(typeid(body)); }, message.body);
}

}  // namespace

bool Command::has_said(std::string_view words) const {
  const auto has_them = [&](const std::string& text) { return text.find(words) != std::string::npos; };
  return has_them(summary.reason) || std::ranges::any_of(summary.warnings, has_them) ||
         std::ranges::any_of(news, has_them);
}

Schedule::Schedule(size_t least_hosts, std::optional<size_t> most_hosts)
    : settings{.checkpoint_every = 1ms + up_to(600ms), .host_timeout = 1s}, cluster_file("key_file: key\nhosts:\n") {
  guests.repeat = random.chance(0.8);
  world.network.latency = random.chance(0.5) ? 200us : 5ms;
  world.network.buffer_bytes = random.chance(0.2) ? 4 << 10 : 256 << 10;
  for (size_t left = least_hosts + random.below(most_hosts.value_or(least_hosts + 3) - least_hosts + 1); left > 0;
       --left) {
    cluster_file += fmt::format("  - {}:{}\n", host_name(add_host()), kPort);
  }
  run_for(1s);
}

Schedule::~Schedule() {
  // No ledger that was merely accepted may be taken for another history.
  for (const Command& command : commands) {
    EXPECT_TRUE(audit.may_fork || !command.has_said("the run has two histories"));
    for (const auto& recovery : command.summary.recoveries) {
      EXPECT_THAT(recovery.cause, testing::Not(testing::HasSubstr(kAboutToBeSaved)));
    }
  }
  world.end();
}

HostId Schedule::add_host() {
  const HostId host = hosts.size();
  hosts.push_back(&world.add_machine(host_name(host)));
  hosts.back()->cores = 1 + random.below(3);
  hosts.back()->disk.sync_time = random.chance(0.5) ? 500us : 6ms;
  agents.push_back(nullptr);
  start_agent(host);
  return host;
}

void Schedule::start_agent(HostId host) {
  hosts[host]->is_on = true;
  if (agents[host] != nullptr && agents[host]->is_alive) {
    return;
  }
  on_start(host);
  agents[host] = &world.start(*hosts[host], [this, host] {
    try {
      Agent agent(
          kDataFolder, Key(""), [](const std::string& line) { narrate([&] { return line; }); }, FolderUse::kOwn,
          stated_racks[host]);
      const FileDescriptor listener = listen_on({hosts[host]->name, kPort});
      Caretakers caretakers(agent);
      const Warden warden(agent);
      const Mender mender(agent);
      departures_[agents[host]] = [&] { return depart(agent, caretakers); };
      listening.insert(agents[host]);
      agent.serve(listener);
    } catch (const std::runtime_error& error) {
      // An agent whose disk fails as it starts says so and exits, and its service starts it again.
      EXPECT_TRUE(dynamic_cast<const InputError*>(&error) != nullptr ||
                  (!listening.contains(agents[host]) && hosts[host]->disk.failure_chance > 0))
          << error.what();
      narrate([&] { return error.what(); });
      after(1s, [this, host] { start_agent(host); });
    }
  });
}

void Schedule::terminate(HostId host) {
  narrate([&] { return host_name(host) + " gets SIGTERM"; });
  Process& agent = *agents[host];
  const auto departure = departures_.extract(&agent);
  if (!departure || !agent.is_alive) {
    return kill_agent(host);
  }
  world.scheduler.start(agent, [this, host, &agent, depart = departure.mapped()] {
    const bool has_departed = depart();
    narrate([&] { return has_departed ? "exits with 0" : "exits with 1"; });
    is_drained[&agent] = has_departed;
    world.scheduler.wake(this);
    world.scheduler.at_once([&] {
      world.kill(agent);
      on_exit(host, has_departed);
    });
  });
}

Command& Schedule::start_command(Machine* machine, Body body) {
  if (machine == nullptr) {
    machine = &world.add_machine(fmt::format("desk{}", commands.size()));
  }
  if (std::exchange(machine->disk.has_lost_power, false)) {
    audit.note_summary_left_on(*machine);
  }
  machine->disk.put("/cluster.yaml", cluster_file);
  machine->disk.put("/key", generate_key_text());
  Command& command = commands.emplace_back(Command{*machine});
  command.process = &world.start(*machine, [this, &command, body = std::move(body)] {
    Invocation invocation{.results = kResults, .cluster_file = "/cluster.yaml", .began = WallClock::now()};
    invocation.interrupts = [&] { return command.interrupts; };
    invocation.observer.on_progress = [&](const ProgressLine&, const Summary& summary) { on_shown(command, summary); };
    invocation.observer.on_news = [&](const std::string& news) {
      command.news.push_back(news);
      narrate([&] { return news; });
    };
    try {
      on_shown(command, body(invocation));
    } catch (const std::runtime_error& error) {
      command.summary.status = "error";
      command.summary.reason = error.what();
    }
    narrate([&] { return command.summary.status + ": " + command.summary.reason; });
    if (command.summary.status == "completed") {
      Audit::check_results(command.machine, command.summary);
    }
    world.scheduler.at_once(command.on_end);
    world.scheduler.wake(this);
  });
  return command;
}

Command& Schedule::begin_run() {
  return start_command(nullptr, [this](const Invocation& invocation) {
    return start_run(invocation, kRun, guests.scenario(), settings, 0);
  });
}

Command& Schedule::run() {
  Command& command = begin_run();
  EXPECT_TRUE(run_until_next<Prune>()) << command.summary.reason;
  return command;
}

Command& Schedule::resume(Machine* machine) {
  return start_command(machine, [](const Invocation& invocation) { return resume_run(invocation, {.run = kRun}); });
}

Command& Schedule::collect(Machine* machine) {
  return start_command(machine, [](const Invocation& invocation) { return collect_run(invocation, kRun); });
}

void Schedule::on_sent(const Order& order) {
  ++counts_[type_of(order)];
  if (audit.follows_hosts) {
    audit.on_sent(order);
  }
  on_order(order);
  world.scheduler.wake(this);
}

void Schedule::on_taken(const Order& order) {
  narrate([&] { return "takes " + describe(order); });
  audit.on_taken(order);
}

void Schedule::on_sent(const Notice& notice) {
  ++counts_[type_of(notice)];
  if (!std::holds_alternative<Heartbeat>(notice.body)) {
    narrate([&] { return "sends " + describe(notice); });
    if (audit.follows_hosts) {
      audit.on_sent(notice);
    }
    on_notice(notice);
    world.scheduler.wake(this);
  }
}

void Schedule::on_shown(Command& command, const Summary& summary) {
  world.scheduler.at_once([&] {
    EXPECT_GE(summary.saved_until_ns, command.summary.saved_until_ns);
    command.summary = summary;
    const Instant before = audit.saved_until();
    audit.on_shown(summary);
    if (audit.saved_until() > before) {
      narrate([&] { return fmt::format("announces {} s as saved", in_seconds(audit.saved_until() - kStart)); });
      if (random.chance(chance_of_a_trial) && !is_a_trial_ && audit.harmed_hosts().size() < 2) {
        if_all_lost_power([this] { try_collecting(); });
      }
    }
  });
  world.scheduler.wake(this);
}

// What "saved" promises, by the letter.
void Schedule::try_collecting() {
  is_a_trial_ = true;
  cluster_file = cluster_file_of_trials.value_or(cluster_file);
  const Instant saved = audit.saved_until();
  Machine& lost = audit.harmed_hosts().empty() ? *hosts[any_host()] : *audit.harmed_hosts().front();
  narrate([&] { return "a trial begins: all lose power, and all but " + lost.name + " return"; });
  heal();
  kill_agent(std::ranges::find(hosts, &lost) - hosts.begin());
  const Summary& summary = finish(collect());
  EXPECT_GE(summary.saved_until_ns, to_ns(saved)) << "without " << lost.name << ": " << summary.reason;
  narrate([] { return "the trial ends"; });
}

void Schedule::run_up_to(Duration most) {
  constexpr uint64_t kMostWrites = 30;
  const WallTime limit = world.scheduler.now + most;
  run_for(up_to(most));
  const uint64_t& writes = hosts[any_host()]->disk.writes;
  for (uint64_t left = random.chance(0.5) ? random.below(kMostWrites) : 0;
       left > 0 && world.scheduler.wait(&writes, limit);) {
    --left;
  }
}

bool Schedule::run_until(const std::function<bool()>& is_done, Duration patience) {
  for (const WallTime limit = world.scheduler.now + patience; !is_done();) {
    if (world.scheduler.now >= limit) {
      return false;
    }
    world.scheduler.wait(this, world.scheduler.now + 50ms);
  }
  return true;
}

const Summary& Schedule::finish(Command& command) {
  EXPECT_TRUE(run_until([&] { return !command.is_alive(); })) << "the command on " << command.machine.name << " hangs";
  return command.summary;
}

void Schedule::expect_completed(Command& command) {
  EXPECT_EQ(finish(command).status, "completed") << command.summary.reason;
}

void Schedule::expect_saved_to_the_end(Command& command) {
  expect_completed(command);
  EXPECT_TRUE(!command.summary.ended || audit.saved_until() == guests.end()) << "the end is not saved";
}

void Schedule::expect_no_repairs() const {
  for (const Command& command : commands) {
    EXPECT_FALSE(command.has_said("has been made again on")) << "the command on " << command.machine.name;
  }
}

}  // namespace simclock::schedules
