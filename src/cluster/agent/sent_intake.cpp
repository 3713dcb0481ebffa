#include "cluster/agent/sent_intake.h"

#include <fmt/format.h>

#include <mutex>
#include <optional>

#include "cluster/store/sent_store.h"
#include "cluster/transport/file_stream.h"
#include "cluster/transport/reassurer.h"
#include "cluster/transport/wire.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

// Less than a coordinator waits for an answer.
constexpr Duration kTimeToAwaitOtherRun = 45s;
// The coordinator may be trying hosts that do not answer.
constexpr Duration kTimeToSend = 10min;

// The coordinator sends them all before it listens, so a failure is kept until then.
void receive_all(Channel& channel, const Setup& setup, const SentStore& store, const std::vector<ContentId>& ids,
                 const Patience& patience) {
  const StrongIds strong_ids = strong_ids_in(setup.bundle);
  std::optional<std::string> failure;
  for (const ContentId& id : ids) {
    bool is_read = false;
    try {
      if (!failure) {
        store.receive(id, strong_ids, [&](const OnData& on_data) {
          receive_file(channel, on_data, patience);
          is_read = true;
        });
      }
    } catch (const std::system_error& error) {
      failure = fmt::format("it cannot keep its copy of {} ({}): {}", sources_of_sent_files(setup)[id],
                            scenario::format_bytes(id.size), error.code().message());
    }
    if (!is_read) {
      receive_file(
          channel, [](uint64_t, ByteView) {}, patience);
    }
  }
  if (failure) {
    throw std::runtime_error(*failure);
  }
}

}  // namespace

bool tell_of_stall(Channel& channel, StallWatch& watch) {
  const auto stall = watch.look_at_disk_waits(WallClock::now());
  if (stall) {
    channel.send(as_view(to_wire(Joined{.stalled_for = stall->lasting})));
  }
  return stall.has_value();
}

void take_in_sent_files(Channel& channel, const Setup& setup, const std::filesystem::path& run_folder,
                        Duration callers_patience, bool is_new_run) {
  const std::vector<ContentId> all = sent_apart(setup.bundle);
  if (all.empty()) {
    return;
  }
  // Other runs' files are read too.
  StallWatch watch(run_folder.parent_path());
  const auto is_well = [&] { return !tell_of_stall(channel, watch); };
  std::optional<Reassurer> reassurer(std::in_place, channel, callers_patience, is_well);
  SentStore store(run_folder);
  // Guests read little of an image, and each block is checked as they do. The patrol finds any other damage, and the
  // host then joins again.
  if (is_new_run) {
    store.trust(images_in(setup.bundle));
  }
  const std::vector<ContentId> wanted = store.lacking(all);
  const auto borrow = [&] {
    store.borrow(wanted, strong_ids_in(setup.bundle), run_folder.parent_path(), stored_strong_ids);
  };
  borrow();
  if (!store.lacking(wanted).empty()) {
    // The runs of a study start together, and most often want the same files.
    static std::timed_mutex receiving;
    const std::unique_lock turn(receiving, kTimeToAwaitOtherRun);
    borrow();
    for (std::vector<ContentId> lacking; !(lacking = store.lacking(wanted)).empty();) {
      reassurer.reset();
      say(channel, Joined{.lacking = lacking}, {kTimeToSend});
      receive_all(channel, setup, store, lacking, {kTimeToSend});
      reassurer.emplace(channel, callers_patience, is_well);
    }
  }
  // Also those that were here, since an earlier sync may have failed or been cut short.
  store.sync(all);
}

}  // namespace simclock::cluster
