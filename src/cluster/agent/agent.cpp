#include "cluster/agent/agent.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/cause.h"
#include "base/disk_wait.h"
#include "base/error.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "base/secrets.h"
#include "cluster/agent/defects.h"
#include "cluster/agent/doorman.h"
#include "cluster/agent/hosted_run.h"
#include "cluster/agent/loans.h"
#include "cluster/agent/machine.h"
#include "cluster/agent/mending.h"
#include "cluster/agent/rereading.h"
#include "cluster/agent/sent_intake.h"
#include "cluster/agent/stall_watch.h"
#include "cluster/agent/timing.h"
#include "cluster/agent/traits.h"
#include "cluster/transport/mailbox.h"
#include "cluster/transport/reassurer.h"
#include "guest/host_view.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFingerprintsAtOnce = 4;
// An agent that was killed in the middle of a sync keeps its folder until the disk answers.
constexpr Duration kTimeToDie = 5s;
// Between its inquiry and its join, a coordinator waits for the other hosts.
constexpr Duration kTimeToJoin = 10min;
// By then a coordinator that cannot be reached has long given this host up. One that is only paused still
// acknowledges, until its socket's buffer is full.
constexpr int kTimeoutsToKeepWorking = 6;
// The coordinator may hear from a thousand such hosts, and the clock waits for them anyway.
constexpr Duration kPulseWithoutGuests = 250ms;
constexpr Duration kTimeBetweenRollCalls = 1s;  // In all but slow runs.

std::string receive_setup(Channel& channel, uint64_t length) {
  std::string file;
  while (file.size() < length) {
    file += as_text(channel.await_message({kTimeToJoin}));
  }
  return file;
}

// Does `work` for a caller who waits, but not for a disk that has hung.
template <class Work>
auto while_reassuring(Channel& channel, Duration patience, const fs::path& folder, Work work) {
  StallWatch watch(folder);
  const Reassurer reassurer(channel, patience, [&] { return !watch.look_at_disk_waits(WallClock::now()); });
  return work();
}

void serve_copy_check(Channel& channel, const CopyCheck& request, const fs::path& folder, Duration patience) {
  const SoundCopies sound =
      while_reassuring(channel, patience, folder, [&] { return check_copies(request, folder, note_progress); });
  say(channel, sound, {kTimeToJoin});
}

Probed probe(AddressBook address_book, const Hosts& hosts, const std::stop_token& stop) {
  address_book.host_timeout /= 2;
  std::mutex mutex;
  Probed answer;
  in_parallel(hosts.size(), 2, [&](size_t item, size_t) {
    const HostId host = *std::next(hosts.begin(), item);
    try {
      std::ignore = address_book.call(host, FileCall{}, stop);
    } catch (const std::runtime_error&) {
      const std::scoped_lock lock(mutex);
      answer.unreached.insert(host);
    }
  });
  return answer;
}

// A ledger is sent whole, and so with its custody, whenever its hosts have changed.
bool concerns_steward(const Order& order) {
  const auto* commit = std::get_if<Commit>(&order.body);
  return commit != nullptr ? commit->ledger.custody.term > 0 : std::holds_alternative<Release>(order.body);
}

// They are started while the agent can still refuse to join.
struct SessionThreads {
  std::unique_ptr<MailboxThread> pulse = std::make_unique<MailboxThread>();
  std::unique_ptr<MailboxThread> orders = std::make_unique<MailboxThread>();
};

// Returns why the connection ended.
std::string follow_orders(HostedRun& run, const fs::path& folder, Session joined, SessionThreads threads,
                          Switchboard& switchboard, const std::function<void()>& tell_steward) {
  std::stop_source hanging_up;
  joined.hung_up = hanging_up.get_token();
  const auto session = std::make_shared<const Session>(std::move(joined));
  switchboard.plug(*session);
  const OnExit unplug([&] { switchboard.unplug(*session); });
  // Orders wait for the disk, and the coordinator must hear from a host whose disk is only slow.
  std::atomic<WallTime> answered_roll_at = WallClock::now() - kTimeBetweenRollCalls;
  const auto pulse = std::move(threads.pulse);
  pulse->post([&](const std::stop_token& stop) {
    StallWatch watch(folder);
    const Duration longest_rest = std::min(session->address_book.host_timeout / 20, kPulseWithoutGuests);
    for (Duration rest = StallWatch::kLookEvery; sleep_for(std::min(longest_rest, rest), stop);) {
      const std::optional<Stall> stall = watch.look_at_disk_waits(WallClock::now());
      // An answer to the roll call does for a heartbeat.
      const Duration quiet_for = WallClock::now() - answered_roll_at.load();
      if (!stall && quiet_for < longest_rest) {
        rest = longest_rest - quiet_for;
      } else {
        stall ? session->tell({}, *stall) : session->tell({}, Heartbeat{});
        rest = !stall && quiet_for < kTimeBetweenRollCalls ? longest_rest : StallWatch::kLookEvery;
      }
    }
  });
  const auto orders = std::move(threads.orders);
  std::jthread probing;
  std::string cause;
  try {
    session->link->listen([&](const std::string& message) {
      auto order = from_wire<Order>(as_view(message));
      // The clock waits for this answer, so it must not wait for the disk.
      if (const auto* call = std::get_if<CallRoll>(&order.body)) {
        answered_roll_at = WallClock::now();
        return session->tell(order.epoch, Present{call->until});
      }
      if (auto* answer = std::get_if<HostAnswer>(&order.body)) {
        return switchboard.on_answer(std::move(*answer));
      }
      if (const auto* list = std::get_if<HostList>(&order.body)) {
        return session->address_book.update(list->addresses());
      }
      if (const auto* wanted = std::get_if<Probe>(&order.body)) {
        probing = std::jthread([&, epoch = order.epoch, hosts = wanted->hosts](const std::stop_token& stop) {
          session->tell(epoch, probe(session->address_book, hosts, stop));
        });
        return;
      }
      orders->post([&, order = std::move(order)](const auto&) {
        run.handle(session, order);
        if (concerns_steward(order)) {
          tell_steward();
        }
      });
    });
  } catch (const std::exception& error) {
    cause = cause_in(error);
    session->link->close();
  }
  // An order may wait for ever for a disk that has hung, and the workers must not wait with it.
  hanging_up.request_stop();
  orders->drain();
  run.leave(*session);
  return cause;
}

FolderLock lock_data_folder(const fs::path& folder, FolderUse use) try {
  claim_data_folder(fs::absolute(folder), use);
  std::optional<FolderLock> lock = FolderLock::take_by(folder, kRunsFolderMark, kTimeToDie);
  if (!lock) {
    throw InputError(fmt::format("another agent is using {}", folder.string()));
  }
  return std::move(*lock);
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot use {} as a data folder: {}", folder.string(), error.code().message()));
}

}  // namespace

fs::path run_folder(const fs::path& data_folder, const std::string& run) {
  return path_inside(data_folder / kRunsFolder, run);
}

Agent::Agent(const fs::path& data_folder, const Key& key, Log log, FolderUse use, std::string rack)
    : data_folder_(fs::absolute(data_folder)),
      use_(use),
      rack_(std::move(rack)),
      key_(key),
      log_(std::move(log)),
      folder_lock_(lock_data_folder(data_folder, use)) {
  raise_descriptor_limit();
  kept_worker_program();
  // The workers of the last agent died with it, and their run may never call again.
  std::error_code ignored;
  for (fs::directory_iterator run(data_folder_ / "runs", ignored); run != end(run); run.increment(ignored)) {
    fs::remove_all(run->path() / kScratchFolder, ignored);
  }
}

void Agent::serve(const FileDescriptor& listener) {
  Channel::warm_up();
  std::thread(&FileServer::serve, &file_server_).detach();
  keep_the_door(listener, key_, std::bind_front(&Agent::hand_over, this));
}

// Every other host may call at once, so their calls get no threads of their own.
void Agent::hand_over(std::unique_ptr<Channel> channel, Greeting greeting) {
  if (greeting.asks_who) {
    channel->send(as_view(to_wire(own_numbers_.in(greeting.run))));
  }
  if (std::holds_alternative<FileCall>(greeting.purpose)) {
    file_server_.add(std::move(channel), run_folder(data_folder_, greeting.run), greeting.patience);
  } else if (std::holds_alternative<PeerCall>(greeting.purpose)) {
    ushers_.post(greeting.run, [this, greeting, held = std::make_shared<decltype(channel)>(std::move(channel))] {
      serve_connection(std::move(*held), greeting);
    });
  } else {
    const auto held = std::make_shared<decltype(channel)>(std::move(channel));
    const bool is_inquiry = std::holds_alternative<Inquiry>(greeting.purpose);
    try {
      std::thread([this, greeting = std::move(greeting), held] {
        serve_connection(std::move(*held), greeting);
      }).detach();
    } catch (const std::system_error& error) {
      // Other calls have no answer for a refusal, and come only after an inquiry.
      if (is_inquiry) {
        (*held)->send(as_view(to_wire(Facts{.failure = cause_in(error)})));
      }
    }
  }
}

void Agent::serve_connection(std::unique_ptr<Channel> channel, const Greeting& greeting) {
  try {
    if (const auto* inquiry = std::get_if<Inquiry>(&greeting.purpose)) {
      serve_coordinator(std::move(channel), greeting.run, *inquiry, greeting.patience);
    } else if (const auto* call = std::get_if<PeerCall>(&greeting.purpose)) {
      find_run(greeting.run)->add_peer(*call, std::move(channel));
    } else if (std::holds_alternative<BookingCall>(greeting.purpose)) {
      bookings_.serve(*channel, greeting.run);
    } else if (std::holds_alternative<SpeedCall>(greeting.purpose)) {
      say(*channel, SpeedTrial{try_for_cores()}, {kTimeToJoin});
    } else if (const auto* about = std::get_if<CaretakerCall>(&greeting.purpose);
               about != nullptr && steward_ != nullptr) {
      const auto answer = [&] { return steward_->answer(greeting.run, *about); };
      say(*channel, while_reassuring(*channel, greeting.patience, run_folder(data_folder_, greeting.run), answer),
          {kTimeToJoin});
    } else if (const auto* ballot = std::get_if<Ballot>(&greeting.purpose)) {
      const auto cast = [&] { return find_run(greeting.run)->cast(*ballot); };
      const Vote vote = while_reassuring(*channel, greeting.patience, run_folder(data_folder_, greeting.run), cast);
      tell_steward(greeting.run);
      say(*channel, vote, {kTimeToJoin});
    } else if (const auto* request = std::get_if<HostRequest>(&greeting.purpose)) {
      say(*channel, switchboard_.ask(greeting.run, *request), {kTimeToJoin});
    } else if (const auto* check = std::get_if<CopyCheck>(&greeting.purpose)) {
      serve_copy_check(*channel, *check, run_folder(data_folder_, greeting.run), greeting.patience);
    } else if (const auto* mending = std::get_if<MendCall>(&greeting.purpose)) {
      const auto answer = [&] { return answer_mend_call(greeting.run, *mending, greeting.patience); };
      say(*channel, while_reassuring(*channel, greeting.patience, run_folder(data_folder_, greeting.run), answer),
          {kTimeToJoin});
    } else if (const auto* errand = std::get_if<FolderCall>(&greeting.purpose)) {
      const auto answer = [&] { return answer_folder_call(greeting.run, *errand); };
      say(*channel, while_reassuring(*channel, greeting.patience, run_folder(data_folder_, greeting.run), answer),
          {kTimeToJoin});
    }
  } catch (const std::exception&) {
    // The caller sees the connection close, and it is the one with a user to tell.
  }
}

FolderAnswer Agent::answer_folder_call(const std::string& run, const FolderCall& call) try {
  if (!call.discards) {
    return {FileStore(run_folder(data_folder_, run)).final_files()};
  }
  find_run(run)->discard_all();
  tell_steward(run);
  log_(fmt::format("discarded run {}", run));
  return {};
} catch (const std::runtime_error& error) {
  return {.refusal = error.what()};
}

void Agent::give_way(const std::string& run, bool is_unhurried) {
  // Runs that are going on need the disk more.
  constexpr Duration kRestAfterStep = 2ms;
  if (is_unhurried) {
    sleep_for(kRestAfterStep, {});
  }
  note_progress();
  if (has_coordinator(run)) {
    throw Disturbed{};
  }
}

SoundCopies Agent::answer_mend_call(const std::string& run, const MendCall& call, Duration patience) {
  // Several hosts may ask for the same copy.
  constexpr Duration kRestBetweenTries = 50ms;
  while (is_mending_.exchange(true)) {
    sleep_for(kRestBetweenTries, {});
    note_progress();
  }
  const OnExit done([&] { is_mending_ = false; });
  if (const Seat seat = seat_in(run); seat.is_released || seat.is_given_up || is_draining_) {
    return {};
  }
  return mend_copies(call, run_folder(data_folder_, run), find_run(run)->vote().ledger(),
                     {key_, run, call.addresses, patience}, [&] { give_way(run, call.is_unhurried); });
}

void Agent::begin_draining() {
  is_draining_ = true;
  log_("draining; a second SIGTERM ends the agent at once");
}

void Agent::tell_steward(const std::string& run) {
  if (steward_ != nullptr) {
    steward_->on_new_seat(run);
  }
}

Facts Agent::gather_facts(HostedRun& run, const fs::path& folder, const Inquiry& inquiry) const {
  try {
    // It may have been removed, and made again by anyone.
    claim_data_folder(data_folder_, use_);
  } catch (const std::system_error&) {
    // What it has can still be read, and a join is refused.
  }
  // Only a coordinator can release it.
  const auto is_counted_on = [&] {
    const Seat seat = run.seat();
    return (seat.vote.accepted || VoteFile(folder).has_lost_one()) && !seat.is_released;
  };
  Facts facts{.build = build_id(),
              .instance = instance_,
              .rack = rack_,
              .had_sigterm = is_draining_,
              .data_folder = data_folder_,
              .data_folder_id = identify_folder(data_folder_),
              .capacity = measure_capacity(data_folder_),
              .defect = is_draining_ && !is_counted_on() ? "its agent is being drained" : find_defect(),
              .defect_for_vms = find_defect_for_vms()};
  std::vector<uint64_t> fingerprints(inquiry.files.size());
  compute_in_parallel(fingerprints.size(), kFingerprintsAtOnce, [&](size_t index) {
    const DiskWait waiting(folder);
    fingerprints[index] = fingerprint_of(inquiry.files[index]);
  });
  for (size_t index = 0; index < fingerprints.size(); ++index) {
    facts.fingerprints[inquiry.files[index]] = fingerprints[index];
  }
  guest::HostAnswers answers(inquiry.epoch_seconds);
  for (const std::string& question : inquiry.questions) {
    const DiskWait waiting(folder);
    facts.fingerprints[question] = answers.hash_of(question);
  }
  facts.traits = measure_traits();
  facts.round_trip = inquiry.neighbour ? time_round_trip(*inquiry.neighbour) : std::nullopt;
  facts.core_time = inquiry.time_cores ? std::optional(time_cores()) : std::nullopt;
  if (inquiry.run_has_ended) {
    run.remove_checkpoints();
  }
  if (inquiry.run_is_abandoned) {
    run.remove_unless_begun();
  }
  if (inquiry.run_is_replaced) {
    run.release();
  }
  if (inquiry.proof) {
    run.keep_proof(*inquiry.proof);
  }
  run.describe(facts);
  if (!facts.vote.accepted) {
    const VoteFile on_disk(folder);
    facts.has_lost_vote = on_disk.has_lost_one();
    facts.lost_ledger = on_disk.lost_ledger();
  }
  return facts;
}

void Agent::serve_coordinator(std::unique_ptr<Channel> channel, const std::string& id, const Inquiry& inquiry,
                              Duration patience) {
  const fs::path folder = run_folder(data_folder_, id);
  std::shared_ptr<HostedRun> run;
  Facts facts;
  try {
    facts = while_reassuring(*channel, patience, folder, [&] {
      run = find_run(id);
      return gather_facts(*run, folder, inquiry);
    });
  } catch (const std::runtime_error& error) {
    facts = {.failure = cause_in(error)};
  }
  say(*channel, facts, {kTimeToJoin});
  if (facts.failure) {
    return;
  }

  // If the Join cannot get through, neither can the word that its sender has given up.
  break_when_cut_off(channel->descriptor(), kTimeToJoin);
  channel->reassure_while_reading(patience);
  const auto join = hear<Join>(*channel, {kTimeToJoin});
  const std::string setup_file = receive_setup(*channel, join.setup_bytes);
  Session session{.host = join.host,
                  .address_book = {key_, id, join.addresses, std::clamp<Duration>(join.host_timeout, 20ms, 24h)}};
  session.address_book.asks_who = true;
  session.address_book.is_local = use_ == FolderUse::kInResults;
  const OnExit give_back([this, number = own_numbers_.add(id, join.host)] { own_numbers_.remove(number); });
  const std::optional<uint64_t> caller = run->pick_up(join.is_by_deputy, session.address_book.host_timeout);
  if (!caller) {
    return say(*channel, Joined{.refusal = "a command is taking the run over"}, {kTimeToJoin});
  }
  session.caller = *caller;
  const OnExit hang_up([&, number = *caller] { run->hang_up(number); });
  Joined joined{.ballast = join.ballast};
  std::optional<SessionThreads> threads;
  try {
    threads.emplace();
    {
      StallWatch watch(folder);
      const Reassurer reassurer(*channel, patience, [&] { return !tell_of_stall(*channel, watch); });
      claim_data_folder(data_folder_, use_);
      session.setup = run->join(join, setup_file);
      take_loan(join.loan, session.address_book, folder);
      const DiskWait waiting(folder);
      session.ways = keep_ways_to(session.setup->fingerprints, folder, join.adopts, join.disputed_steps);
      joined.vote = run->vote();
    }
    take_in_sent_files(*channel, *session.setup, folder, patience, join.founds);
  } catch (const std::exception& error) {
    return say(*channel, Joined{.refusal = cause_in(error)}, {kTimeToJoin});
  }

  say(*channel, joined, {kTimeToJoin});
  break_when_cut_off(channel->descriptor(), kTimeoutsToKeepWorking * session.address_book.host_timeout);
  session.link = std::make_shared<Duplex>(std::move(channel));
  log_(fmt::format("joined run {} as {}", id, host_name(join.host)));
  const std::string cause =
      follow_orders(*run, folder, std::move(session), std::move(*threads), switchboard_, [&] { tell_steward(id); });
  log_(fmt::format("left run {}: {}", id, cause));
}

std::vector<std::string> Agent::stored_runs() const {
  std::vector<std::string> runs;
  for (const fs::path& folder : list_folder(data_folder_ / kRunsFolder)) {
    if (!stamp_of(folder)) {
      runs.push_back(folder.filename());
    }
  }
  return runs;
}

Seat Agent::seat_in(const std::string& run) { return find_run(run)->seat(); }

void Agent::note_release(const std::string& run, const Vote& as_of) { find_run(run)->note_release(as_of); }

std::shared_ptr<HostedRun> Agent::find_run(const std::string& id) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(runs_, [](const auto& run) { return run.second.expired(); });
  std::shared_ptr<HostedRun> run = runs_[id].lock();
  if (!run) {
    runs_[id] = run = std::make_shared<HostedRun>(run_folder(data_folder_, id), last_accepted_[id]);
  }
  return run;
}

}  // namespace simclock::cluster
