#include "cluster/detached/caretaker.h"

#include <fmt/format.h>

#include "base/on_exit.h"
#include "base/secrets.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"
#include "cluster/store/setup.h"
#include "cluster/transport/mailbox.h"
#include "records/store/folder_tree.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCharterKind = "SCCHART\n";
constexpr const char* kDeputysFolder = "coordinator";
constexpr int kLooksInATimeout = 10;
constexpr Duration kLongestRest = 500ms;
constexpr Duration kOverseeEvery = 20ms;
// Between calls to all hosts, by which new ones and those that have lost their disks get the charter.
constexpr int kTimeoutsBetweenTellings = 2;
// Reaching the hosts takes a coordinator a few timeouts, in which it gives no sign.
constexpr int kTimeoutsOfSilence = 6;

// The hosts that are next in line look most often, so that a thousand put little more load on the coordinator than ten.
Duration rest_between_looks(const Charter& charter, const HostAddress& own) {
  const auto ahead = std::find(charter.addresses.rbegin(), charter.addresses.rend(), own) - charter.addresses.rbegin();
  return std::min(charter.host_timeout / kLooksInATimeout, kLongestRest) * (1 + ahead / 4);
}

}  // namespace

Caretaker::Caretaker(Agent& agent, std::string run)
    : agent_(agent), run_(std::move(run)), folder_(run_folder(agent.data_folder(), run_)) {
  // A damaged one is replaced at the next call.
  const std::string file = read_if_there(folder_ / kCharterFile);
  if (const auto unsealed = unseal(kCharterKind, file)) {
    stored_ = decode_stored<Stored>(std::string(unsealed->payload), unsealed->format);
  }
  if (stored_.charter.is_in_force()) {
    is_watching_ = true;
    thread_ = std::jthread(std::bind_front(&Caretaker::watch, this));
  }
}

Caretaker::Stored Caretaker::stored() const {
  const std::scoped_lock lock(mutex_);
  return stored_;
}

void Caretaker::keep_if_newer(const Charter& charter, const HostAddress& own) {
  const std::scoped_lock storing(storing_);
  if (!charter.is_newer_than(stored().charter)) {
    return;
  }
  const Stored next{charter, own};
  write_file_durably(folder_ / kCharterFile, as_view(seal(kCharterKind, encode(next))));
  const std::scoped_lock lock(mutex_);
  if (charter.term > std::exchange(stored_, next).charter.term) {
    standing_ = {};
  }
  if (charter.is_in_force() && !std::exchange(is_watching_, true)) {
    thread_ = std::jthread(std::bind_front(&Caretaker::watch, this));
  }
}

CaretakerNews Caretaker::answer(const CaretakerCall& call) {
  keep_if_newer(call.charter, call.called);
  const auto [host, vote] = agent_.vote_in(run_);
  const std::scoped_lock lock(mutex_);
  const Duration timeout = stored_.charter.host_timeout;
  if (call.coordinator && call.coordinator != stored_.own) {
    coordinator_ = call.coordinator;
    heard_at_ = WallClock::now();
  }
  CaretakerNews news = standing_;
  news.charter = stored_.charter;
  news.hears_coordinator = coordinator_ && WallClock::now() < heard_at_ + timeout / 2;
  if (deputy_ && deputy_->silence() < kTimeoutsOfSilence * timeout) {
    news.coordinates = true;
    news.bulletin = deputy_->bulletin();
  } else if (deputy_) {
    news.can_stand = false;
  }
  if (host) {
    news.seat[*host] = vote.disk;
  }
  if (vote.accepted) {
    news.version = vote.accepted->ledger.version;
    news.electorates = vote.accepted->ledger.electorates;
    news.final_until = vote.accepted->ledger.final_until();
  }
  return news;
}

// A silent host is thus given up after one timeout: half in the look at it, and half in the canvass that follows.
AddressBook Caretaker::address_book(const Charter& charter) const {
  return {agent_.key(), run_, charter.addresses, charter.host_timeout / 2};
}

bool Caretaker::has_work() {
  const std::scoped_lock lock(mutex_);
  return is_watching_ = deputy_ || stored_.charter.is_in_force();
}

void Caretaker::watch(const std::stop_token& stop) {
  do {
    const Stored before = stored();
    sleep_for(deputy_ ? kOverseeEvery : rest_between_looks(before.charter, before.own), stop);
    try {
      if (const Stored known = stored(); deputy_) {
        oversee(known, stop);
      } else if (known.charter.is_in_force()) {
        look_for_coordinator(known, stop);
      }
      if (!deputy_ && !stored().charter.is_in_force()) {
        records::remove_tree(folder_ / kDeputysFolder);
      }
    } catch (const std::exception& error) {
      agent_.log(fmt::format("cannot look after run {}: {}", run_, error.what()));
    }
  } while (!stop.stop_requested() && has_work());
}

Canvass Caretaker::tell_all(const Charter& charter, const std::stop_token& stop) {
  const HostAddress own = stored().own;
  Canvass result = canvass(address_book(charter),
                           {.charter = charter, .coordinator = deputy_ ? std::optional(own) : std::nullopt}, stop);
  told_at_ = WallClock::now();
  keep_if_newer(result.newest_charter(), own);
  const std::scoped_lock lock(mutex_);
  standing_.can_stand = result.has_quorum();
  return result;
}

void Caretaker::look_for_coordinator(const Stored& known, const std::stop_token& stop) {
  const std::vector<HostAddress>& addresses = known.charter.addresses;
  std::unique_lock lock(mutex_);
  const size_t last_known = std::ranges::find(addresses, coordinator_.value_or(HostAddress{})) - addresses.begin();
  lock.unlock();
  if (last_known < addresses.size()) {
    if (const auto news = call_caretaker(address_book(known.charter), last_known, {known.charter}, stop);
        news && news->coordinates) {
      keep_if_newer(news->charter, known.own);
      lock.lock();
      heard_at_ = WallClock::now();
      return;
    }
  }
  lock.lock();
  coordinator_.reset();
  lock.unlock();
  const Canvass found = tell_all(known.charter, stop);
  const std::optional<size_t> successor = found.successor();
  const bool is_next = successor && addresses[*successor] == known.own && stored().charter.is_in_force();
  if (const auto failure = is_next ? found.lasting_failure() : std::nullopt) {
    return end_charter({.summary = to_json_text(Summary{.status = "failed", .reason = *failure})}, stop);
  }
  lock.lock();
  if (const auto coordinator = found.coordinator()) {
    coordinator_ = addresses[*coordinator];
    heard_at_ = WallClock::now();
  }
  if (is_next) {
    AddressBook hosts = address_book(known.charter);
    hosts.coordinator = known.own;
    deputy_ = std::make_unique<Deputy>(folder_ / kDeputysFolder, std::move(hosts), known.charter.began,
                                       found.epoch() <= known.charter.epoch);
    deputys_term_ = known.charter.term;
    told_at_ = {};
    lock.unlock();
    agent_.log("coordinating run " + run_);
  }
}

void Caretaker::oversee(const Stored& known, const std::stop_token& stop) {
  const bool is_of_this_term = known.charter.term == deputys_term_;
  if (const std::optional<Summary> summary = deputy_->result()) {
    const OnExit dismiss([this] {
      const std::scoped_lock lock(mutex_);
      deputy_.reset();
    });
    agent_.log(fmt::format("no longer coordinating run {}: {}", run_,
                           summary->reason.empty() ? summary->status : summary->reason));
    if (summary->another_may_succeed) {
      note_failure(summary->reason, tell_all(known.charter, stop).final_until());
    } else if (summary->status == "interrupted" && is_of_this_term && known.charter.is_in_force()) {
      // This host was drained. The next goes on as if the run had just been left to it.
      Charter charter = known.charter;
      charter.epoch = summary->epoch;
      ++charter.revision;
      tell_all(charter, stop);
    } else if (is_of_this_term && !summary->was_superseded) {
      end_charter(deputy_->bulletin(), stop);
    }
    return;
  }
  if (!is_of_this_term || !known.charter.is_in_force() || deputy_->has_drained(known.own)) {
    return deputy_->interrupt();
  }
  Charter charter = known.charter;
  if (auto addresses = deputy_->addresses(); !addresses.empty() && addresses != charter.addresses) {
    charter.addresses = std::move(addresses);
    ++charter.revision;
    keep_if_newer(charter, known.own);
    told_at_ = {};
  }
  if (WallClock::now() > told_at_ + kTimeoutsBetweenTellings * charter.host_timeout) {
    tell_all(charter, stop);
  }
}

void Caretaker::note_failure(const std::string& reason, Instant final_until) {
  const std::scoped_lock lock(mutex_);
  standing_.failed_tries = 1 + (final_until > standing_.failed_at ? 0 : standing_.failed_tries);
  standing_.failed_at = std::max(standing_.failed_at, final_until);
  standing_.failure = reason;
}

void Caretaker::end_charter(Bulletin last_word, const std::stop_token& stop) {
  auto [charter, own] = stored();
  charter.is_over = true;
  ++charter.revision;
  charter.last_word = std::move(last_word);
  tell_all(charter, stop);
  keep_if_newer(charter, own);
}

Caretakers::Caretakers(Agent& agent) : agent_(agent) {
  agent.pass_caretaker_calls_to(std::bind_front(&Caretakers::answer, this));
  for (const fs::path& folder : list_folder(agent.data_folder() / kRunsFolder)) {
    try {
      if (stamp_of(folder / kCharterFile)) {
        by_run_.try_emplace(folder.filename(), agent, folder.filename());
      }
    } catch (const std::exception& error) {
      agent.log(fmt::format("cannot look after run {}: {}", folder.filename().string(), error.what()));
    }
  }
}

bool Caretakers::are_handing_over() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(by_run_, [](const auto& each) { return each.second.coordinates(); });
}

CaretakerNews Caretakers::answer(const std::string& run, const CaretakerCall& call) {
  if (!stamp_of(run_folder(agent_.data_folder(), run) / kSetupFile)) {
    return {.can_stand = false};
  }
  std::unique_lock lock(mutex_);
  Caretaker& caretaker = by_run_.try_emplace(run, agent_, run).first->second;
  lock.unlock();
  return caretaker.answer(call);
}

}  // namespace simclock::cluster
