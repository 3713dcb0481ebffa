// The Storm's part that gives commands, and holds what each reports against the truth.

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/detached/detaching.h"
#include "cluster/detached/host_change.h"
#include "cluster/detached/onlooker.h"
#include "schedules/storm/storm.h"

namespace simclock::schedules {

Hosts Storm::hosts_that_are(Role role) const {
  Hosts hosts;
  for (const auto& [host, its_role] : roles_) {
    if (its_role == role) {
      hosts.insert(host);
    }
  }
  return hosts;
}

Hosts Storm::hosts_that_are_not(std::optional<Role> role) const {
  Hosts hosts;
  for (const auto& [host, its_role] : roles_) {
    if (its_role != role) {
      hosts.insert(host);
    }
  }
  return hosts;
}

std::vector<Command*> Storm::running(std::initializer_list<Verb> verbs) const {
  std::vector<Command*> commands;
  for (const Errand& errand : errands_) {
    if (errand.command.is_alive() && std::ranges::count(verbs, errand.verb) > 0) {
      commands.push_back(&errand.command);
    }
  }
  return commands;
}

bool Storm::is_being_changed(HostId host) const {
  return std::ranges::any_of(errands_,
                             [&](const Errand& each) { return each.host == host && each.command.is_alive(); });
}

bool Storm::is_ending() const { return guests_.segments.contains(guests_.intervals - 2); }

bool Storm::may_be_halted() const {
  const Custody& custody = schedule_.ledger().custody;
  return may_be_halted_ || (custody.is_with_hosts() && custody.term <= term_asked_to_stop_);
}

std::string Storm::cluster_file_for(const Hosts& hosts) const {
  std::string file = fmt::format("key_file: key\ncopies: {}\nhosts:\n", std::clamp<size_t>(hosts.size(), 2, copies_));
  for (const HostId host : hosts) {
    const auto rack = chronicle_.racks.find(host);
    file += has_a_spare_ && host == *hosts.rbegin() && hosts.size() > 1 ? "spares:\n" : "";
    file += fmt::format("  - {{address: '{}:7400'{}}}\n", hosts_[host]->name,
                        rack == chronicle_.racks.end() || !names_racks_ ? "" : ", rack: " + rack->second);
  }
  return file;
}

void Storm::write_cluster_file() {
  if (!stays_at_home_) {
    listed_ = hosts_that_are_not(random_.chance(0.5) ? std::optional(Role::kDrained) : std::nullopt);
  }
  schedule_.cluster_file = cluster_file_for(listed_);
}

// A folder serves one such command at a time.
Machine* Storm::pick_desk() {
  const bool is_free =
      std::ranges::none_of(running({Verb::kCoordinate, Verb::kDetach, Verb::kAttach, Verb::kCollect, Verb::kRefused}),
                           [this](const Command* command) { return &command->machine == home_; });
  return is_free && archive_.empty() && (stays_at_home_ || random_.chance(0.5)) ? home_ : nullptr;
}

Command& Storm::give(Verb verb, Machine* desk, Schedule::Body body, std::function<void(const Summary&)> judge,
                     std::optional<HostId> host) {
  // The first folder learns of new hosts only from the commands that are given there.
  stays_at_home_ &= desk == home_ || (verb != Verb::kCoordinate && verb != Verb::kDetach);
  write_cluster_file();
  if (stays_at_home_ && desk != home_) {
    schedule_.cluster_file = cluster_file_for(hosts_that_are_not({}));
  }
  Command& command = schedule_.start_command(
      desk != nullptr ? desk : desk_with_archive(),
      [body = std::move(body), is_plain = stays_at_home_ && desk == home_ && !errands_.empty()](Invocation invocation) {
        invocation.cluster_file = is_plain ? "" : invocation.cluster_file;
        return body(invocation);
      });
  narrate([&] {
    constexpr std::array kNames{"coordinates", "detaches", "attaches",        "stops", "collects",
                                "adds",        "drains",   "resumes in vain", "frees", "discards"};
    return fmt::format("{} {} {}", command.machine.name, kNames.at(static_cast<size_t>(verb)),
                       host ? hosts_[*host]->name : "");
  });
  command.on_end = [&command, judge = std::move(judge)] {
    if (command.summary.status == "completed") {
      EXPECT_FALSE(command.summary.detached);
      command.machine.disk.shows_only_synced = true;
      Audit::check_results(command.machine, command.summary);
      command.machine.disk.shows_only_synced = false;
    }
    judge(command.summary);
  };
  return errands_.emplace_back(Errand{verb, command, host}).command;
}

Command& Storm::coordinate(bool detaches, Machine* desk, const Schedule::Body& body) {
  const auto whole_body = [detaches, body](const Invocation& invocation) {
    return detaches ? detach_run(invocation, body) : body(invocation);
  };
  const auto judge = [this, term = chronicle_.ledger_on_disks().custody.term](const Summary& summary) {
    if (summary.ended && chronicle_.has_saved_in_one_rack(world_.scheduler.process())) {
      EXPECT_THAT(summary.warnings, testing::Contains(testing::HasSubstr("all copies may be lost together")));
    }
    if (summary.ended && chronicle_.has_seated_unsure_host(world_.scheduler.process())) {
      EXPECT_THAT(summary.warnings, testing::Contains(testing::HasSubstr("has no sure rack")));
    }
    if (summary.detached && !audit_.may_fork && !harmed_) {
      EXPECT_TRUE(chronicle_.has_proposed(world_.scheduler.process())) << "`--detach` has reached no host";
      EXPECT_GE(chronicle_.ledger_on_disks().custody.term, std::max<uint64_t>(term, 1)) << "it is not detached";
    }
  };
  return give(detaches ? Verb::kDetach : Verb::kCoordinate, desk, whole_body, judge);
}

Command& Storm::resume_at(Machine* desk) {
  return coordinate(random_.chance(0.5), desk, [this](const Invocation& invocation) {
    // In an archive that has ended it adjusts no settings, and takes the file's.
    const bool asks_for_three =
        world_.machine().disk.find("/cluster.yaml")->bytes.find("copies: 3") != std::string::npos;
    chronicle_.copies_asked[&world_.scheduler.process()] = asks_for_three ? 3 : 2;
    const auto note = [this](RunSettings& settings) {
      chronicle_.copies_asked[&world_.scheduler.process()] = settings.copies;
    };
    return resume_run(invocation, {.run = kRun, .adjust = note});
  });
}

const Summary& Storm::resume_to_the_end(Machine* desk) {
  const Summary& summary = schedule_.finish(resume_at(desk));
  if (!summary.detached) {
    return summary;
  }
  attach();
  return schedule_.finish(errands_.back().command);
}

void Storm::resume() {
  ++disturbances_;
  may_be_halted_ = true;
  copies_ = 2 + random_.below(2);
  Command& command = resume_at(pick_desk());
  command.on_end = [this, &command, judge = command.on_end] {
    judge();
    EXPECT_TRUE(command.summary.ended || command.summary.detached || !is_undisturbed() ||
                &command != &errands_.back().command || command.interrupts > 0)
        << "`resume` fails: " << command.summary.reason;
  };
}

// The run has lost its majority, or both copies of a checkpoint's piece.
void Storm::go_on_as_new_run() {
  audit_.follows_hosts = false;
  audit_.may_fork = true;
  schedule_.on_order = [](const Order&) {};
  const auto body = [](const Invocation& invocation) {
    return resume_run(invocation, {.run = kRun, .as_new_run = true});
  };
  const auto go_on_at = [&](Machine* desk) {
    return schedule_.finish(give(Verb::kCoordinate, desk, body, [](const Summary&) {}));
  };
  Summary summary = go_on_at(nullptr);
  // An archive may have what a lost host recorded alone. The remedy that it then names must work.
  const auto archived = archive_.find(fmt::format("{}/summary.json", kResults));
  if (archived != archive_.end() && chronicle_.has_shown_unsaved &&
      from_json_text<Summary>(archived->second, "the archive").copies < 2 &&
      summary.reason.find("name a new folder") != std::string::npos) {
    summary = go_on_at(&world_.add_machine("new"));
  }
  EXPECT_TRUE(summary.status == "completed") << "`--as-new-run` fails: " << summary.reason;
}

// It has a bad flag, or reaches too few hosts.
void Storm::resume_in_vain() {
  const bool is_cut_off = disturbances_ == 0 && whole_.size() > 2 && random_.chance(0.5);
  const auto body = [is_cut_off, detaches = random_.chance(0.5)](const Invocation& invocation) {
    const auto refuse = [&](RunSettings&) { is_cut_off ? void() : throw InputError("a bad flag"); };
    const auto resume = [&](const Invocation& given) { return resume_run(given, {.run = kRun, .adjust = refuse}); };
    return detaches ? detach_run(invocation, resume) : resume(invocation);
  };
  Command& command = give(Verb::kRefused, pick_desk(), body, [this](const Summary& summary) {
    EXPECT_TRUE(summary.status == "error" || summary.status == "failed" || summary.ended) << summary.status;
    EXPECT_FALSE(summary.detached && summary.status != "error");
    EXPECT_FALSE(chronicle_.has_proposed(world_.scheduler.process()));
  });
  if (is_cut_off) {
    const Machine* reached = random_.chance(0.5) ? hosts_[pick_host()] : nullptr;
    for (Machine* host : hosts_) {
      host == reached ? void() : schedule_.cut(command.machine, *host);
    }
    // Drains could make that one host a majority.
    schedule_.finish(command);
    world_.network.cut_until.clear();
  }
}

void Storm::interrupt() {
  for (Command* command : running({random_.chance(0.8) ? Verb::kCoordinate : Verb::kAttach})) {
    narrate([&] { return command->machine.name + " gets Ctrl-C"; });
    ++command->interrupts;
  }
  if (!running({Verb::kCoordinate}).empty()) {
    disturbances_ += 2;
    may_be_halted_ = true;
  }
}

void Storm::attach() {
  const bool was_detached = chronicle_.ledger_on_disks().custody.is_with_hosts() && !may_be_halted();
  const auto body = [](const Invocation& invocation) { return attach_run(invocation, kRun); };
  give(Verb::kAttach, pick_desk(), body, [this, was_detached, halts = halts_](const Summary& summary) {
    if (was_detached && !may_be_halted_ && halts == halts_ && is_bearable() &&
        !struck_desks_.contains(&world_.machine())) {
      EXPECT_THAT(summary.status, testing::AnyOf("completed", "running")) << "`attach` says: " << summary.reason;
    }
  });
}

void Storm::stop() {
  ++disturbances_;
  const Ledger before = chronicle_.ledger_on_disks();
  const bool is_detached = before.custody.is_with_hosts();
  term_asked_to_stop_ = before.custody.term + running({Verb::kDetach}).size();
  may_be_halted_ = true;
  const auto body = [this](const Invocation& invocation) {
    Onlooker onlooker("/cluster.yaml", invocation.results, kRun);
    // It cannot tell a term that began before it had first heard the hosts from one that began before it was given.
    world_.scheduler.at_once(
        [this] { term_asked_to_stop_ = std::max(term_asked_to_stop_, chronicle_.ledger_on_disks().custody.term); });
    return Summary{.status = stop_found_run(std::move(onlooker)) ? "stopped" : "not running"};
  };
  give(Verb::kStop, stays_at_home_ ? home_ : nullptr, body, [=, this](const Summary& summary) {
    const Ledger ledger = chronicle_.ledger_on_disks();
    if (summary.status == "stopped" && ledger.custody.term == before.custody.term) {
      chronicle_.note_stopped(ledger);
      EXPECT_TRUE(!ledger.custody.is_with_hosts() || audit_.may_fork) << "`stop` has stopped nothing";
    }
    if (is_undisturbed() && !is_ending()) {
      EXPECT_EQ(summary.status, is_detached ? "stopped" : "error") << "`stop` says: " << summary.reason;
    }
  });
}

// A `stop` is suspended at any instant, and wakes once the run has been resumed.
void Storm::overtake_stop() {
  stop();
  Command& stopping = errands_.back().command;
  await_any_instant();
  struck_desks_.insert(&stopping.machine);
  stopping.process->paused_until = world_.scheduler.now + 4s;
  resume();
  schedule_.run_up_to(4s);
}

void Storm::collect() {
  Command& command = collect_at(pick_desk(), false);
  if (&command.machine != home_ && random_.chance(0.5)) {
    schedule_.cut(command.machine, *hosts_[pick_host()], schedule_.up_to(2s));
  }
}

Command& Storm::collect_at(Machine* desk, bool must_succeed) {
  const auto body = [](const Invocation& invocation) { return collect_run(invocation, kRun); };
  return give(Verb::kCollect, desk, body, [=, this, saved = chronicle_.saved_until()](const Summary& summary) {
    if (saved == kStart || (!must_succeed && (!is_bearable() || struck_desks_.contains(&world_.machine())))) {
      return;
    }
    // It leaves its summary even if it fails.
    EXPECT_GE(ResultsFolder(kResults).summary().value_or(Summary{}).saved_until_ns, to_ns(saved))
        << "`collect` lacks what was saved: " << summary.reason;
    const bool may_be_ahead = (desk != nullptr || !archive_.empty()) && chronicle_.has_shown_unsaved;
    if (!audit_.may_fork && !may_be_ahead && !(harmed_ && !is_bearable())) {
      // A folder keeps the reason why its last coordinator failed.
      EXPECT_TRUE(summary.status != "error" && !summary.reason.starts_with("records were saved"))
          << "`collect` says: " << summary.reason;
    }
  });
}

HostId Storm::buy_host(HostId like) {
  const HostId host = schedule_.add_host();
  roles_[host] = Role::kInDoubt;
  if (chronicle_.racks.contains(like)) {
    put_in_rack(host, chronicle_.racks[like]);
  }
  return host;
}

// One at a time, and in a small cluster perhaps all.
void Storm::replace_hosts() {
  for (const HostId old : hosts_that_are(Role::kMember)) {
    if (hosts_.size() >= kMostHosts || random_.chance(hosts_.size() > 5 ? 0.5 : 0.1)) {
      return;
    }
    add_host(buy_host(old));
    schedule_.run_until([this] { return running({Verb::kAdd}).empty(); }, 2s);
    drain_host(old);
    if (!schedule_.run_until([this] { return running({Verb::kDrain}).empty(); }, 3s)) {
      return;
    }
  }
}

void Storm::add() {
  HostId host = pick_host();
  if (roles_[host] == Role::kMember && hosts_.size() < kMostHosts && random_.chance(0.8)) {
    host = last_picked_ = buy_host(host);
    if (random_.chance(0.15)) {
      cut_off({host}, 1h);
    } else if (random_.chance(0.15)) {
      return add_behind_firewall(host);
    }
  }
  if (!is_being_changed(host)) {
    add_host(host);
  }
}

// Only the coordinator reaches it. The command must end all the same.
void Storm::add_behind_firewall(HostId host) {
  schedule_.run_for(400ms);
  const bool was_whole = disturbances_ == 0 && !audit_.may_fork;
  trouble(host);
  for (Machine* other : hosts_) {
    other == hosts_[host] || other == chronicle_.coordinator ? void() : schedule_.cut(*hosts_[host], *other);
  }
  add_host(host);
  if (was_whole) {
    await_errands();
  }
}

void Storm::add_host(HostId host) {
  ++disturbances_;
  roles_[host] = roles_[host] == Role::kMember ? Role::kMember : Role::kInDoubt;
  chronicle_.allow_back(host);
  if (!troubled_.contains(host) || is_mended_) {
    schedule_.start_agent(host);
    schedule_.run_for(400ms);
  }
  if (!chronicle_.members().contains(host)) {
    chronicle_.members_since_asked.erase(host);
  }
  const auto rack = chronicle_.racks.find(host);
  const HostRequest request{HostRequest::Kind::kAdd, hosts_[host]->name + ":7400",
                            rack == chronicle_.racks.end() || !names_racks_ ? "" : rack->second};
  ask(request, host, [this, host](const Summary& summary) {
    if (summary.status == "done") {
      // A `resume` whose cluster file is older leaves it out again.
      const bool is_rivalled = !running({Verb::kCoordinate, Verb::kDetach}).empty() && !is_undisturbed();
      roles_[host] = is_rivalled || roles_[host] == Role::kRetired ? roles_[host] : Role::kMember;
      EXPECT_TRUE(chronicle_.members_since_asked.contains(host) || !is_undisturbed()) << "`add` has added nothing";
    } else {
      EXPECT_TRUE(!is_undisturbed() || is_ending()) << "`add` fails: " << summary.reason;
    }
  });
}

void Storm::drain() { drain_host(pick_host()); }

void Storm::drain_host(HostId host) {
  if (is_being_changed(host)) {
    return;
  }
  ++disturbances_;
  chronicle_.note_leaving(host);
  const bool can_be_spared = whole_.contains(host) && whole_.size() > schedule_.ledger().wanted_copies;
  const Role before = std::exchange(roles_[host], roles_[host] == Role::kMember ? Role::kInDoubt : roles_[host]);
  ask({HostRequest::Kind::kDrain, hosts_[host]->name + ":7400"}, host, [=, this](const Summary& summary) {
    if (summary.status == "done") {
      roles_[host] = audit_.may_fork ? Role::kInDoubt : Role::kDrained;
      chronicle_.note_drained(host);
      destroy_released(host);
    } else if (is_undisturbed() && !is_ending()) {
      EXPECT_FALSE(can_be_spared) << "`drain` fails: " << summary.reason;
      roles_[host] = before;
    }
  });
}

void Storm::ask(const HostRequest& request, HostId host, std::function<void(const Summary&)> judge) {
  const auto body = [request](const Invocation& invocation) {
    change_hosts(invocation.results, invocation.cluster_file, kRun, request);
    return Summary{.status = "done"};
  };
  give(request.kind == HostRequest::Kind::kAdd ? Verb::kAdd : Verb::kDrain, stays_at_home_ ? home_ : nullptr, body,
       std::move(judge), host);
}

void Storm::terminate() {
  const HostId host = pick_host();
  const Process* agent = schedule_.agents[host];
  if (!agent->is_alive) {
    return;
  }
  ++disturbances_;
  whole_.erase(host);
  leaving_[host] = agent;
  chronicle_.note_leaving(host);
  schedule_.terminate(host);
  // A second signal ends it at once, and so does one that comes as it starts.
  if (!agent->is_alive) {
    trouble(host);
  } else if (random_.chance(0.5)) {
    schedule_.run_until([&] { return !agent->is_alive; }, 3s);
  }
}

void Storm::on_exit(HostId host, bool with_0) {
  if (!with_0) {
    EXPECT_FALSE(is_undisturbed()) << host_name(host) << " exits with 1 from a sound run";
    troubled_.insert(host);
  } else if (chronicle_.has_end() || audit_.may_fork) {
    // A run that has ended releases its hosts with their copies.
    troubled_.insert(host);
  } else {
    if (roles_[host] == Role::kMember && !is_being_changed(host) && random_.chance(0.5)) {
      roles_[host] = Role::kRetired;
    }
    destroy_released(host);
  }
}

}  // namespace simclock::schedules
