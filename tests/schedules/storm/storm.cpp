#include "schedules/storm/storm.h"

#include <fmt/format.h>

namespace simclock::schedules {
namespace {

using testing::ContainsRegex;

constexpr Duration kLongEnough = 3min;

Schedule schedule_of(size_t hosts) { return Schedule(hosts, hosts); }

}  // namespace

// Drawn evenly, deeds that bear on the same state would meet in one seed of thousands.
Storm::Climate Storm::draw_climate() {
  // More than seven hosts have voters that are no clerks.
  const Climate plain{.host_counts = {2, 2, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 5, 5, 5, 6, 9}};
  const std::vector<Climate> others{
      {.deeds = {&Storm::roll_back, &Storm::crash_host}, .host_counts = {2, 3, 3, 3}, .least_bouts = 3},
      {.deeds = {&Storm::strike_rack, &Storm::crash_host},
       .host_counts = {4, 5, 5},
       .least_bouts = 2,
       .racks = 1,
       .one_guest = 0.8},
      {.deeds = {&Storm::carry_to_other_rack, &Storm::replace_in_other_rack, &Storm::clone_host, &Storm::strike_rack,
                 &Storm::change_addresses, &Storm::resume},
       .host_counts = {3, 4, 5, 5},
       .least_bouts = 2,
       .racks = 1,
       .one_guest = 0.6},
      {.deeds = {&Storm::drain, &Storm::terminate, &Storm::hang_host, &Storm::slow_disk}, .host_counts = {3, 4, 4, 5}},
      {.deeds = {&Storm::strike_results_disk, &Storm::crash_host},
       .host_counts = {3},
       .measured = 0.7,
       .detached = 0.1},
      {.deeds = {&Storm::black_out, &Storm::resume, &Storm::collect}, .host_counts = {3, 5}},
      {.deeds = {&Storm::move_host, &Storm::change_addresses, &Storm::drain, &Storm::resume}, .host_counts = {3, 4, 5}},
      {.deeds = {&Storm::resume, &Storm::stop, &Storm::overtake_stop, &Storm::strike_command, &Storm::terminate,
                 &Storm::add},
       .host_counts = {2, 3, 4}},
      {.deeds = {&Storm::free_hosts, &Storm::free_hosts, &Storm::free_hosts, &Storm::crash_host, &Storm::resume,
                 &Storm::harm_disk},
       .host_counts = {2, 3, 3, 4, 5},
       .least_bouts = 3},
      {.deeds = {&Storm::free_hosts, &Storm::free_hosts, &Storm::free_hosts, &Storm::roll_back, &Storm::crash_host},
       .host_counts = {3, 3, 4, 5},
       .least_bouts = 3},
      {.deeds = {&Storm::abandon_host, &Storm::crash_host, &Storm::collect, &Storm::harm_disk},
       .host_counts = {3, 4, 5},
       .least_bouts = 3,
       .one_guest = 0},
      {.deeds = {&Storm::replace_hosts, &Storm::attach, &Storm::stop}, .host_counts = {2, 2, 3}, .at_home = 0.8}};
  // Such a seed takes as long as five others.
  if (world().random.chance(0.01)) {
    return {.deeds = {&Storm::collect, &Storm::collect, &Storm::crash_host},
            .host_counts = {9, 10},
            .least_bouts = 3,
            .one_guest = 1};
  }
  return world().random.chance(0.4) ? plain : any_of(others);
}

Storm::Climate Storm::climate_of_moves() {
  const std::array troubles{&Storm::crash_host, &Storm::kill_workers,   &Storm::hang_host, &Storm::strike_rack,
                            &Storm::cut_hosts,  &Storm::strike_command, &Storm::slow_disk};
  return {.deeds = {&Storm::drain, &Storm::drain, &Storm::add, any_of(troubles), any_of(troubles)},
          .host_counts = {4, 4, 5, 6},
          .least_bouts = 2,
          .has_large_guests = true};
}

Storm::Storm(Season season)
    : climate_(season == Season::kOfMoves ? climate_of_moves() : draw_climate()),
      schedule_(schedule_of(any_of(climate_.host_counts))) {
  schedule_.chance_of_a_trial = 0;
  schedule_.on_order = [this](const Order& order) {
    orders_seen_.insert(order.body.index());
    chronicle_.on_sent(order);
    // With a new disk and a new address, a drained host is any other that a cluster file lists.
    for (const HostId host : std::holds_alternative<Commit>(order.body) ? chronicle_.voters() : Hosts{}) {
      roles_[host] = roles_[host] == Role::kDrained ? Role::kInDoubt : roles_[host];
    }
  };
  schedule_.on_notice = [this](const Notice& notice) { chronicle_.on_sent(notice); };
  schedule_.on_start = [this](HostId host) {
    roles_[host] = roles_[host] == Role::kRetired ? Role::kMember : roles_[host];
  };
  schedule_.on_exit = std::bind_front(&Storm::on_exit, this);
  draw_cluster();
  draw_deeds();
}

void Storm::draw_cluster() {
  guests_.count = random_.chance(climate_.one_guest) ? 1 : 2 + random_.below(4);
  if (climate_.has_large_guests) {
    guests_.count = 2 * hosts_.size();
    guests_.image_bytes = 10 << 20;
    schedule_.settings.placement = engine::Placement::kSpread;
  }
  guests_.repeat = !random_.chance(climate_.measured);
  guests_.intervals = 40;
  guests_.have_files = random_.chance(0.3);
  guests_.time_for_interval = 200ms + schedule_.up_to(600ms);
  schedule_.settings.checkpoint_every = 1ms + schedule_.up_to(guests_.repeat ? 3s : 1s);
  copies_ = hosts_.size() > 2 && random_.chance(0.25) ? 3 : 2;
  schedule_.settings.copies = copies_;
  const uint64_t racks = random_.chance(climate_.racks) ? any_of(std::array{2, 2, 3}) : 0;
  chance_of_a_stated_rack_ = any_of(std::array{0.0, 0.5, 1.0});
  names_racks_ = chance_of_a_stated_rack_ < 1 || random_.chance(0.5);
  for (HostId host = 0; host < hosts_.size(); ++host) {
    roles_[host] = Role::kMember;
    whole_.insert(host);
    if (racks > 0) {
      put_in_rack(host, fmt::format("r{}", random_.below(racks)));
      schedule_.kill_agent(host);
      schedule_.start_agent(host);
    }
  }
  schedule_.run_for(racks > 0 ? 1s : 0s);
  has_a_spare_ = random_.chance(0.15);
  schedule_.settings.spares.assign(has_a_spare_ ? 1 : 0, hosts_.size() - 1);
  home_ = &world_.add_machine("home");
  write_cluster_file();
  stays_at_home_ = random_.chance(climate_.at_home);
  narrate([&] {
    return fmt::format("{} guests, {}, {}\n{}", guests_.count, guests_.repeat ? "repeatable" : "measured",
                       stays_at_home_ ? "one desk" : "many desks", schedule_.cluster_file);
  });
}

// Each seed has only some kinds, so that those meet each other often.
void Storm::draw_deeds() {
  constexpr std::array kAll{&Storm::strike_host,
                            &Storm::strike_host,
                            &Storm::crash_host,
                            &Storm::crash_host,
                            &Storm::cut_hosts,
                            &Storm::hang_host,
                            &Storm::kill_workers,
                            &Storm::strike_rack,
                            &Storm::split_hosts,
                            &Storm::black_out,
                            &Storm::fail_syncs,
                            &Storm::slow_disk,
                            &Storm::harm_disk,
                            &Storm::roll_back,
                            &Storm::strike_command,
                            &Storm::strike_results_disk,
                            &Storm::change_addresses,
                            &Storm::move_host,
                            &Storm::carry_to_other_rack,
                            &Storm::replace_in_other_rack,
                            &Storm::resume,
                            &Storm::resume_in_vain,
                            &Storm::interrupt,
                            &Storm::attach,
                            &Storm::stop,
                            &Storm::collect,
                            &Storm::add,
                            &Storm::replace_hosts,
                            &Storm::abandon_host,
                            &Storm::free_hosts,
                            &Storm::drain,
                            &Storm::drain,
                            &Storm::terminate,
                            &Storm::terminate};
  deeds_ = climate_.deeds;
  for (uint64_t left = deeds_.empty() ? 2 + random_.below(random_.chance(0.5) ? 4 : 20) : random_.below(2); left > 0;
       --left) {
    deeds_.push_back(any_of(kAll));
  }
}

bool Storm::blow() {
  const Command& first = coordinate(random_.chance(climate_.detached), home_, [this](const Invocation& invocation) {
    chronicle_.copies_asked[&world_.scheduler.process()] = copies_;
    return start_run(invocation, kRun, guests_.scenario(), schedule_.settings, 0);
  });
  EXPECT_TRUE(schedule_.run_until_next<Prune>()) << first.summary.reason;
  if (random_.chance(0.8)) {
    await_errands();
    EXPECT_TRUE(await_saving());
    note_whole();
  } else {
    ++disturbances_;
    may_be_halted_ = true;
  }
  for (uint64_t left = climate_.least_bouts + random_.below(random_.chance(0.8) ? 3 : 6);
       left > 0 && !is_lost_ && !has_failed(); --left) {
    if (left == 1 && random_.chance(0.25)) {
      hurry_to_the_end();
    }
    bout();
    if (left > 1 || random_.chance(0.3)) {
      lull();
    }
  }
  return !has_failed() && conclude();
}

void Storm::bout() {
  for (uint64_t left = 1 + random_.below(random_.chance(0.7) ? 3 : 7); left > 0; --left) {
    take_snapshots();
    await_any_instant();
    (this->*any_of(deeds_))();
    chronicle_.expect_nothing_forgotten();
  }
  await_any_instant();
  perhaps_try_collecting(0.3);
}

void Storm::await_any_instant() {
  if (random_.chance(0.6)) {
    return schedule_.run_up_to(any_of(std::array<Duration, 4>{5ms, 100ms, 500ms, 2s}));
  }
  const auto place_of = [](auto body) { return Order{{}, std::move(body)}.body.index(); };
  const size_t type = any_of(std::array{place_of(Prepare{}), place_of(Commit{}), place_of(Obtain{}), place_of(Start{}),
                                        place_of(Hold{}), place_of(EndHold{}), place_of(Prune{}), place_of(List{}),
                                        place_of(Release{}), place_of(HostList{})});
  orders_seen_.clear();
  schedule_.run_until([&] { return orders_seen_.contains(type); }, 1500ms);
  schedule_.run_up_to(random_.chance(0.5) ? 1ms : 30ms);
}

void Storm::hurry_to_the_end() {
  const Duration usual = std::exchange(guests_.time_for_interval, 4ms);
  const int64_t last = guests_.intervals - 1 - static_cast<int64_t>(random_.below(3));
  schedule_.run_until([&] { return guests_.segments.contains(last - 1); }, 3s);
  guests_.time_for_interval = usual;
}

void Storm::lull() {
  if (is_bearable() && random_.chance(0.7)) {
    narrate([] { return "a lull, in which the faults last"; });
    keep_going();
    take_snapshots();
    if (random_.chance(0.4)) {
      return;
    }
  } else if (random_.chance(0.3)) {
    await_errands();
  }
  mend();
  keep_going();
  if (!is_lost_ && !has_failed() && random_.chance(0.7)) {
    make_whole();
  }
}

void Storm::mend() {
  schedule_.end_faults();
  for (const auto& [host, role] : roles_) {
    if (role == Role::kMember || role == Role::kInDoubt) {
      schedule_.start_agent(host);
    }
  }
  schedule_.run_for(300ms);
  // One that started on a slow disk may still be in such a sync.
  const auto is_starting = [this](const Process* agent) {
    return agent->is_alive && !schedule_.listening.contains(agent);
  };
  EXPECT_TRUE(schedule_.run_until([&] { return std::ranges::none_of(schedule_.agents, is_starting); }, 10s));
  is_mended_ = true;
}

void Storm::await_errands() {
  using enum Verb;
  const auto open = [this] { return running({kDetach, kStop, kCollect, kAdd, kDrain, kRefused}); };
  // It needs the clock to go on.
  EXPECT_TRUE(schedule_.run_until([this] { return running({kFree}).empty(); }, kLongEnough)) << "`free` hangs";
  // The run's end would release any that waits in vain.
  const Instant gate = std::exchange(guests_.gate, is_ending() ? kNever : guests_.end() - records::kInterval);
  EXPECT_TRUE(schedule_.run_until([&] { return open().empty(); }, kLongEnough))
      << "the command on " << open().front()->machine.name << " hangs";
  guests_.gate = gate;
}

// An agent rightly stays for as long as the run cannot spare it.
void Storm::await_departures() {
  for (const auto& [host, agent] : std::map(leaving_)) {
    const auto can_be_spared = [&, host = host] {
      Hosts others = chronicle_.members();
      std::erase_if(others, [&](HostId other) { return leaving_.contains(other) || troubled_.contains(other); });
      return !troubled_.contains(host) && !audit_.may_fork && others.size() >= schedule_.ledger().wanted_copies &&
             others.size() > troubled_.size();
    };
    EXPECT_TRUE(schedule_.run_until([&, agent = agent] { return !agent->is_alive || !can_be_spared(); }, kLongEnough))
        << host_name(host) << " never exits";
    if (agent->is_alive) {
      narrate([host = host] { return host_name(host) + " is killed, since it stays"; });
      troubled_.insert(host);
      ++disturbances_;
      schedule_.kill_agent(host);
    }
    leaving_.erase(host);
  }
}

void Storm::keep_going() {
  for (Machine* desk : struck_desks_) {
    desk->disk.syncs_to_fail = 0;
    desk->disk.added_sync_time = 0s;
  }
  await_errands();
  if (!leaving_.empty()) {
    await_departures();
    is_mended_ ? mend() : void();
  }
  if (!is_mended_ && !is_bearable()) {
    mend();
  }
  for (int tries = 0; !await_saving() && !is_lost_ && !has_failed(); ++tries) {
    judge_standstill(chronicle_.ledger_on_disks());
    ASSERT_LT(tries, audit_.may_fork ? 4 : 1) << "the run has been resumed, and stands still again";
    const bool had_ended = chronicle_.ledger_on_disks().outcome.has_value();
    const Command& command = resume_at(audit_.may_fork ? nullptr : pick_desk());
    const uint64_t commits = schedule_.count<Prune>();
    schedule_.run_until([&] { return !command.is_alive() || schedule_.count<Prune>() > commits; });
    await_errands();
    if (await_saving()) {
      break;
    }
    // The run, or another history of it, had ended already. The results have been checked as the command returned.
    if (command.summary.status == "completed") {
      EXPECT_TRUE((had_ended || audit_.may_fork) && chronicle_.ledger_on_disks().outcome)
          << "`resume` completes a run that has no end";
      break;
    }
    judge_failure(command.summary);
  }
  halts_ += may_be_halted_ || !is_bearable() ? 1 : 0;
  may_be_halted_ = std::ranges::any_of(running({Verb::kCoordinate}), [this](const Command* command) {
    return command->interrupts > 0 || struck_desks_.contains(&command->machine) ||
           &command->machine != chronicle_.coordinator;
  });
}

// Returns false if nobody is left to keep the run going.
bool Storm::await_saving() {
  const Instant shown = std::max(schedule_.ledger().shown_until, chronicle_.saved_until());
  const auto has_gone_on = [&] {
    const Ledger& ledger = schedule_.ledger();
    return ledger.committed.shown_until > shown || (ledger.outcome && ledger.proves_its_standing());
  };
  const auto is_kept = [&] {
    return !running({Verb::kCoordinate}).empty() || chronicle_.ledger_on_disks().custody.is_with_hosts();
  };
  // Hosts wait without end for a majority, even if that has lost its disks.
  const bool may_wait = (harmed_ && !is_bearable()) || audit_.may_fork;
  WallTime idle_since = world_.scheduler.now;
  for (const WallTime began = idle_since; is_kept();) {
    chronicle_.expect_nothing_forgotten();
    const uint64_t logged = schedule_.count<Logged>();
    if (schedule_.run_until(has_gone_on, 300ms)) {
      return true;
    }
    const Duration waited = world_.scheduler.now - began;
    // Those that repeat lost work are not waiting.
    idle_since = schedule_.count<Logged>() > logged ? world_.scheduler.now : idle_since;
    if (may_wait && world_.scheduler.now > idle_since + 10s && running({Verb::kCoordinate}).empty()) {
      return false;
    }
    if (waited > kLongEnough) {
      ADD_FAILURE() << "the run does not go on";
      return false;
    }
  }
  return has_gone_on();
}

void Storm::judge_standstill(const Ledger& ledger) {
  if (may_be_halted() || audit_.may_fork || ledger.custody.is_with_hosts()) {
    return;
  }
  const std::string& last_word = ledger.custody.last_word.summary;
  EXPECT_FALSE(is_bearable()) << "the run has stopped by itself " << last_word;
  if (ledger.custody.holder == Custody::Holder::kNobody && !harmed_) {
    EXPECT_THAT(last_word, ContainsRegex("keep dying|keep losing|keep failing|Input/output|No space|does not fit"))
        << "a detached run has given up";
  }
}

// Of a `resume` that nothing has disturbed.
void Storm::judge_failure(const Summary& summary) {
  if (audit_.may_fork && summary.reason.find("two histories") == std::string::npos &&
      (summary.detached || summary.remedy == Remedy::kSuccessor)) {
    return;
  }
  // The hosts were just noting that the run is over.
  if (summary.remedy == Remedy::kSuccessor && chronicle_.has_end()) {
    return;
  }
  is_lost_ = true;
  EXPECT_TRUE((harmed_ && !is_bearable()) || audit_.may_fork) << "`resume` fails: " << summary.reason;
  EXPECT_THAT(summary.reason, ContainsRegex(audit_.may_fork && !guests_.repeat ? "no majority|both copies|two histories"
                                                                               : "no majority|both copies"));
}

void Storm::make_whole() {
  for (const HostId host : is_ending() ? Hosts{} : hosts_that_are(Role::kInDoubt)) {
    add_host(host);
    await_errands();
  }
  const auto is_whole = [this] {
    const Ledger& ledger = schedule_.ledger();
    return chronicle_.members() == hosts_that_are(Role::kMember) && ledger.electorates.size() == 1 &&
           undrained_hosts(ledger.charter) == ledger.electorates.back();
  };
  if (audit_.may_fork || !hosts_that_are(Role::kInDoubt).empty()) {
    return;
  }
  // The first saving may be of what was under way, and a fault shows only after a timeout.
  const WallTime began = world_.scheduler.now;
  for (int rounds = 0; rounds < 2; rounds = is_whole() ? rounds + 1 : 0) {
    if (!await_saving() || is_ending()) {
      return;
    }
    ASSERT_LT(world_.scheduler.now - began, kLongEnough)
        << "only these are members: " << host_names(chronicle_.members());
  }
  if (chronicle_.has_copies(chronicle_.copies_promised) && !may_be_halted() && !has_rot_) {
    note_whole();
  }
}

void Storm::note_whole() {
  narrate([] { return "the run is whole"; });
  whole_ = chronicle_.members();
  chronicle_.fewest_copies = chronicle_.copies_promised;
  chronicle_.fewest_racks = chronicle_.racks_promised;
  chronicle_.deaths_of_workers = 0;
  may_suspect_any_ = false;
  troubled_.clear();
  harmed_.reset();
  audit_.end_excuses();
  disturbances_ = 0;
}

bool Storm::conclude() {
  mend();
  await_errands();
  guests_.time_for_interval = 4ms;
  const auto has_results = [](const Errand& each) { return each.command.summary.status == "completed"; };
  const auto has_ended = [&] { return chronicle_.has_end() || std::ranges::any_of(errands_, has_results); };
  for (int tries = 0; !is_lost_ && !has_failed() && (tries == 0 || !has_ended()); ++tries) {
    keep_going();
  }
  for (Command* command : running({Verb::kCoordinate, Verb::kAttach})) {
    has_failed() ? void() : void(schedule_.finish(*command));
  }
  for (int tries = 0; !is_lost_ && !has_failed() && std::ranges::none_of(errands_, has_results); ++tries) {
    const Summary& summary = schedule_.finish(resume_at(audit_.may_fork ? nullptr : pick_desk()));
    if (summary.detached) {
      attach();
      schedule_.finish(errands_.back().command);
    } else if (!summary.ended) {
      judge_failure(summary);
    }
    EXPECT_LT(tries, 4) << "the run never completes";
  }
  if (!has_failed()) {
    perhaps_try_collecting(is_lost_ || audit_.may_fork ? 1 : 0.3);
  }
  if (is_lost_ && !has_failed()) {
    go_on_as_new_run();
  }
  const bool has_completed = !is_lost_;
  if (has_completed && !audit_.may_fork && random_.chance(archive_.empty() ? 0.4 : 1)) {
    outlive_the_run();
  }
  return has_completed;
}

}  // namespace simclock::schedules
