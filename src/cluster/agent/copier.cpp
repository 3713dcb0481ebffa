#include "cluster/agent/copier.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/hash.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "base/progress.h"
#include "cluster/agent/file_answer.h"
#include "cluster/agent/machine.h"
#include "cluster/agent/rereading.h"
#include "cluster/agent/thin_fetch.h"
#include "cluster/protocol/election.h"

namespace simclock::cluster {
namespace {

struct Missing : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Unreachable : std::exception {
  Unreachable(HostId host, const std::string& file, const NetworkError& error)
      : trouble(cannot_reach(host, fmt::format("{} for {}", host_name(host), file), error)) {}
  Trouble trouble;
};

// From agents/hostN/runs/ID.
std::filesystem::path folder_beside(const std::filesystem::path& own, HostId other) {
  const std::filesystem::path agents = own.parent_path().parent_path().parent_path();
  return agents / host_name(other) / own.parent_path().filename() / own.filename();
}

RoomFor room_class_of(const StoredFile& file, Obtain::Purpose purpose) {
  using enum Obtain::Purpose;
  // Once there are final files, no guest needs room any more.
  return purpose == kLiveLog || is_final_file(file.name)  ? RoomFor::kRecords
         : purpose == kNewCheckpoint || purpose == kAhead ? RoomFor::kSpare
                                                          : RoomFor::kRecovery;
}

size_t threads_worth_using(const Obtain& request) {
  constexpr uint64_t kBytesWorthAConnection = 16 << 20;
  uint64_t bytes = 0;
  for (const Wanted& wanted : request.files) {
    bytes +=
        request.purpose == Obtain::Purpose::kNewCheckpoint || is_final_file(wanted.file.name) ? wanted.file.length : 0;
  }
  return std::min(bytes / kBytesWorthAConnection, cores_for_copying());
}

}  // namespace

Copier::Copier(Assignment assignment, FileStore& store, Stocktaker& stocktaker, Detour& detour, MailboxThread& janitor,
               size_t threads)
    : assignment_(std::move(assignment)),
      store_(store),
      stocktaker_(stocktaker),
      detour_(detour),
      janitor_(janitor),
      threads_(threads),
      live_logs_(assignment_.session->address_book) {}

void Copier::post(std::function<decltype(Notice::body)(const std::stop_token&)> job) {
  lane_.post([this, job = std::move(job)](const std::stop_token& stop) {
    const Duration tell_every = assignment_.session->address_book.host_timeout / 2;
    std::atomic<WallTime> told_at = WallClock::now();
    const ProgressWatch watch([&] {
      if (const WallTime now = WallClock::now(); now > told_at.load() + tell_every) {
        told_at = now;
        assignment_.tell(Copying{});
      }
    });
    decltype(Notice::body) answer;
    try {
      answer = job(stop);
    } catch (const Unreachable& error) {
      answer = error.trouble;
    } catch (const std::exception& error) {
      answer = stocktaker_.trouble_for(error);
    }
    if (!stop.stop_requested()) {
      assignment_.tell(std::move(answer));
    }
  });
}

void Copier::obtain(Obtain request) {
  post([this, request = std::move(request)](const std::stop_token& stop) {
    try {
      return obtain_all(request, stop);
    } catch (const std::system_error& error) {
      // The coordinator makes room only once a recovery's requests have their answers.
      if (!is_lack_of_room(error) || request.purpose == Obtain::Purpose::kLiveLog ||
          request.purpose == Obtain::Purpose::kReread) {
        throw;
      }
      stocktaker_.note_failure(error);
      return Obtained{.id = request.id, .fits = false};
    }
  });
}

std::optional<std::string> Copier::read_small_log(const Wanted& wanted, RemoteFiles& remote,
                                                  const std::stop_token& stop) {
  const StoredFile& log = wanted.file;
  const ReadRequest request{log.name, 0, log.length, log.checksum};
  std::string bytes;
  const auto take = [&](ByteView chunk) { bytes += as_text(chunk); };
  const auto is_sound = [&] { return bytes.size() == log.length && hash64(as_view(bytes)) == log.checksum; };
  for (FileAnswer own(store_.folder(), request); !own.is_complete();) {
    own.go_on(take);
  }
  for (auto source = wanted.sources.begin(); !is_sound() && source != wanted.sources.end(); ++source) {
    bytes.clear();
    remote.read(*source, request, take, stop);
  }
  return is_sound() && !stop.stop_requested() ? std::optional(std::move(bytes)) : std::nullopt;
}

void Copier::merge(Merge request) {
  post([this, request = std::move(request)](const std::stop_token& stop) {
    Merged answer{{request.volume}};
    std::vector<StoredFile> logs;
    std::ranges::transform(request.logs, std::back_inserter(logs), &Wanted::file);

    RemoteFiles remote(assignment_.session->address_book, 1);
    try {
      const auto read = [&](size_t log) {
        await_room(RoomFor::kSpare, logs[log].length);
        return read_small_log(request.logs[log], remote, stop);
      };
      answer.volume = write_volume(store_, request.volume, logs, read).value_or(answer.volume);
    } catch (const std::runtime_error&) {
      return answer;  // What the run cannot do without meets the same disk and network, and reports them.
    }
    return answer;
  });
}

void Copier::prune(Pruning pruning) {
  lane_.post([this, pruning = std::move(pruning)](const auto&) { store_.prune(pruning); });
}

Obtained Copier::obtain_all(const Obtain& request, const std::stop_token& stop) {
  if (request.purpose == Obtain::Purpose::kReread) {
    return reread(request, store_, *assignment_.session->setup, stop);
  }
  if (request.purpose == Obtain::Purpose::kShed) {
    shed(request.files);
    return Obtained{request.id};
  }
  // Only a growing log is soon wanted from the same host again.
  const bool is_live = request.purpose == Obtain::Purpose::kLiveLog;
  known_packs_.expect_changes();
  std::vector<RemoteFiles> remotes;
  const size_t threads = is_live ? 1 : std::max(threads_, threads_worth_using(request));
  while (!is_live && remotes.size() < threads) {
    remotes.emplace_back(assignment_.session->address_book, 1);
  }
  // Each final file is of use without the others.
  std::vector<uint8_t> is_missing(request.files.size());
  try {
    in_parallel(request.files.size(), threads, [&](size_t item, size_t thread) {
      try {
        obtain_one(request.files[item], request.purpose, is_live ? live_logs_ : remotes[thread], stop);
      } catch (const Missing&) {
        is_missing[item] = is_final_file(request.files[item].file.name) ? 1 : throw;
      }
    });
  } catch (const Missing& missing) {
    return Obtained{request.id, missing.what()};
  }
  Obtained answer{request.id};
  std::vector<std::string> names;
  for (size_t item = 0; item < request.files.size(); ++item) {
    const std::string& name = request.files[item].file.name;
    is_missing[item] != 0 ? void(answer.missing = name) : names.push_back(name);
  }
  // What is fetched ahead is synced too, or the syncs of the move would wait for it while the clock stands still.
  if (request.purpose != Obtain::Purpose::kRestore) {
    request.purpose == Obtain::Purpose::kAhead ? store_.write_out(names) : store_.sync(names);
  }
  return answer;
}

// A late or doubled order does no harm, since what has become a copy meanwhile stays.
void Copier::shed(const std::vector<Wanted>& files) {
  for (const Wanted& wanted : files) {
    const std::string& name = wanted.file.name;
    if (!store_.counts_as_copy(name) && stamp_of(path_inside(store_.folder(), name))) {
      store_.remove(name);
    }
  }
  janitor_.drain();
  store_.settle_removals();
}

void Copier::remove_scratch(std::filesystem::path folder) {
  if (!folder.empty()) {
    janitor_.post([&store = store_, folder = std::move(folder)](const auto&) { store.remove_scratch(folder); });
  }
}

void Copier::await_room_of_old_files() {
  if (matters_beside(store_.scratch_bytes(), disk_space(store_.folder()).free_bytes)) {
    janitor_.drain();
  }
}

// What is being removed counts as free.
void Copier::await_room(RoomFor purpose, uint64_t bytes) {
  if (!has_room(purpose, store_.folder(), bytes)) {
    janitor_.drain();
    demand_room(purpose, store_.folder(), bytes);
  }
}

void Copier::obtain_one(const Wanted& wanted, Obtain::Purpose purpose, RemoteFiles& remote,
                        const std::stop_token& stop) {
  const StoredFile& file = wanted.file;
  const bool is_final = is_final_file(file.name);
  if (!stop.stop_requested() &&
      (is_final ? store_.holds_final_file(file, [] {}) || store_.take_from_checkpoints(file) : store_.holds(file))) {
    return;
  }
  const auto demand = std::bind_front(&Copier::await_room, this, room_class_of(file, purpose));
  const OnExit leave_no_part([&] {
    std::error_code ignored;
    std::filesystem::remove(store_.folder() / (file.name + kPartialSuffix), ignored);
  });
  std::optional<Unreachable> unreachable;
  size_t failed_calls = 0;
  // Each may cost a timeout, and every host may be a source. Most hosts wait for a restore, and will need each other.
  const size_t calls_that_may_fail = purpose == Obtain::Purpose::kRestore ? 0 : 1;
  const auto fetch = [&](HostId source) {
    const bool is_member = std::ranges::count(wanted.sources, source) > 0;
    const auto ask = [&](const ReadRequest& request, const TakeChunk& take) {
      return is_member ? remote.read(source, request, take, stop) : detour_.read(source, request, take, stop);
    };
    const auto fetch_as = [&](bool is_thin) {
      return !stop.stop_requested() && store_.fetch(file, [&](uint64_t offset, const auto& on_chunk) {
        const auto take = [&](ByteView chunk) {
          demand(chunk.size());
          on_chunk(chunk);
        };
        demand(file.length - offset);
        if (is_thin) {
          return offset == 0 && fetch_thinly(file, known_packs_, ask, take);
        }
        ReadRequest request{file.name, offset, file.length - offset};
        // So that parity which is not its own spoils no sound log. A growing one is asked for too often to check it
        // all.
        if (purpose == Obtain::Purpose::kKeep && file.name.starts_with(kLogsFolder)) {
          request.checksum = file.checksum;
        }
        return ask(request, take);
      });
    };
    try {
      return (is_member && may_be_fetched_thinly(file, known_packs_) && fetch_as(true)) || fetch_as(false);
    } catch (const NetworkError& error) {
      source_order_.note_out_of_reach(source);
      // A cut between members matters most.
      if (!unreachable || (is_member && std::ranges::count(wanted.sources, unreachable->trouble.peer) == 0)) {
        unreachable.emplace(source, file.name, error);
      }
      if (dynamic_cast<const CallFailed*>(&error) != nullptr && ++failed_calls > calls_that_may_fail) {
        throw Unreachable(source, file.name, error);
      }
      return false;
    }
  };
  // Local hosts lie side by side, and encryption and sockets would cost more than the copying itself.
  const auto fetch_from_beside = [&](HostId source) {
    return store_.fetch(file, [&](uint64_t offset, const auto& on_chunk) {
      demand(file.length - offset);
      return read_copy(folder_beside(store_.folder(), source) / file.name, offset, file.length - offset,
                       [&](ByteView chunk) {
                         demand(chunk.size());
                         on_chunk(chunk);
                       });
    });
  };
  if (assignment_.session->address_book.is_local && engine::pack_at(file.name) && !stop.stop_requested() &&
      std::ranges::any_of(wanted.sources, fetch_from_beside)) {
    return;
  }
  std::vector<HostId> sources = wanted.sources;
  sources.insert(sources.end(), wanted.outsiders.begin(), wanted.outsiders.end());
  if (std::ranges::any_of(source_order_.sorted(std::move(sources)), fetch) ||
      (!stop.stop_requested() && store_.mend(file))) {
    return;
  }
  if (unreachable) {
    throw Unreachable(*unreachable);
  }
  throw Missing(file.name);
}

std::vector<std::string> Copier::check_new(const std::vector<StoredFile>& files, const std::stop_token& stop) {
  std::vector<std::string> names(files.size());
  in_parallel(names.size(), threads_, [&](size_t item, size_t) {
    names[item] = files[item].name;
    if (stop.stop_requested() || !store_.holds_new_piece(files[item])) {
      throw std::runtime_error(names[item] + " was damaged as it was written");
    }
  });
  return names;
}

void Copier::seal_outcome(Outcome outcome) {
  post([this, outcome = std::move(outcome)](const std::stop_token& stop) {
    Outcome named = outcome;
    for (StoredFile& file : named.files) {
      file.name = store_.take_final_file(file.name, assignment_.epoch);
    }
    Done done;
    done.outcome.include(named);
    store_.sync(check_new(done.outcome.files, stop));
    return done;
  });
}

void Copier::seal_checkpoint(Checkpointed answer) {
  post([this, answer = std::move(answer)](const std::stop_token& stop) {
    const std::vector<std::string> names = check_new(answer.pieces, stop);
    try {
      store_.finish_checkpoint({assignment_.epoch, answer.at});
      store_.sync(names);
    } catch (const std::system_error& error) {
      return is_lack_of_room(error) ? Checkpointed{.at = answer.at, .cost = answer.cost, .fits = false} : throw;
    }
    return answer;
  });
}

}  // namespace simclock::cluster
