#include "cluster/agent/rereading.h"

#include "base/file_descriptor.h"
#include "cluster/protocol/election.h"
#include "cluster/store/parity.h"
#include "cluster/store/sent_store.h"
#include "cluster/store/volume.h"

namespace simclock::cluster {
namespace {

bool reread_setup(const std::filesystem::path& folder) {
  const std::string stored = read_if_there(folder / kSetupFile);
  const auto read_setup = [&](const OnData& on_data) {
    on_data(0, as_view(stored));
    return setup_checksum(stored).has_value();
  };
  return read_and_renew_parity(folder, kSetupFile, stored.size(), read_setup);
}

void reread_scenario(const std::filesystem::path& folder, const Setup& setup, const std::stop_token& stop) {
  if (!reread_setup(folder)) {
    throw std::runtime_error(describe_spoilt_copy("the run's setup"));
  }
  drop_from_cache(folder / kSetupFile);
  const SentStore sent(folder, [&] {
    if (stop.stop_requested()) {
      throw std::runtime_error("the epoch has ended");
    }
  });
  for (const auto& [id, source] : sources_of_sent_files(setup)) {
    if (!sent.reread(id)) {
      throw std::runtime_error(describe_spoilt_copy(source));
    }
    drop_from_cache(sent.path_of(id));
  }
}

}  // namespace

Obtained reread(const Obtain& request, FileStore& store, const Setup& setup, const std::stop_token& stop) {
  Obtained answer{request.id};
  for (const Wanted& wanted : request.files) {
    if (store.reread(wanted.file, stop)) {
      answer.read.push_back(wanted.file.name);
    }
  }
  reread_scenario(store.folder(), setup, stop);
  answer.read.emplace_back(kScenarioFiles);
  return answer;
}

SoundCopies check_copies(const CopyCheck& request, const std::filesystem::path& folder,
                         const std::function<void()>& on_progress) {
  SoundCopies sound;
  const auto check = [&](const std::string& name, const auto& is_sound) {
    try {
      const std::filesystem::path path = path_inside(folder, name);
      drop_from_cache(path);
      if (!is_sound(path)) {
        return;
      }
      if (request.syncs && stamp_of(path)) {
        FileStore(folder).sync({name});
        on_progress();
      }
      sound.names.insert(name);
    } catch (const std::system_error&) {
      // A copy that cannot be read is none to rely on.
    }
  };
  check(kSetupFile, [&](const auto&) {
    return request.has_ended ? reread_setup(folder) : stored_setup_checksum(folder).has_value();
  });
  // First, or one that is made again meanwhile would count without its logs.
  for (const StoredFile& volume : request.has_ended ? request.volumes : std::vector<StoredFile>{}) {
    check(volume.name, [&](const auto&) { return FileStore(folder).holds_with_parity(volume, on_progress); });
  }
  for (const StoredFile& log : request.logs) {
    const auto is_at = [&](const FilePlace& place) {
      StreamHash checksum;
      const auto add = [&](ByteView chunk) {
        checksum.add(chunk);
        on_progress();
      };
      drop_from_cache(folder / place.file);
      return read_copy(folder / place.file, place.offset, log.length, add) && checksum.value() == log.checksum;
    };
    check(log.name, [&](const auto&) {
      if (is_final_file(log.name)) {
        return FileStore(folder).holds_final_file(log, on_progress);
      }
      return (request.has_ended ? FileStore(folder).holds_with_parity(log, on_progress) : is_at({log.name})) ||
             std::ranges::any_of(places_in_volumes(folder, log.name, log.length), is_at);
    });
  }
  for (const ContentId& id : request.sent) {
    check(sent_file_name(id), [&](const auto&) {
      const SentStore store(folder, on_progress);
      return request.has_ended ? store.reread(id) : store.holds(id);
    });
  }
  return sound;
}

}  // namespace simclock::cluster
