#include "cluster/agent/mending.h"

#include <algorithm>

#include "base/disk_reserve.h"
#include "base/on_exit.h"
#include "cluster/store/file_store.h"
#include "cluster/store/logged_ledger.h"
#include "cluster/store/parity.h"
#include "cluster/store/sent_store.h"
#include "cluster/store/setup.h"
#include "cluster/transport/file_stream.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

class Mending {
 public:
  Mending(const fs::path& folder, const Ledger& own, const AddressBook& hosts, const std::function<void()>& on_progress)
      : own_(own), results_(own.results()), on_progress_(on_progress), store_(folder, kMendingSuffix), remote_(hosts) {}

  bool make_sound(const MendCall::File& wanted) try {
    on_progress_();
    if (wanted.file.name == kSetupFile) {
      return make_setup_sound(wanted);
    }
    if (wanted.file.name.starts_with(kSentFolder)) {
      return make_sent_file_sound(wanted);
    }
    return std::ranges::count(results_, wanted.file) > 0 && make_result_sound(wanted);
  } catch (const std::system_error&) {
    return false;  // The disk may still take the other files, and another host this one.
  }

 private:
  [[nodiscard]] bool has_room_for(uint64_t bytes) const {
    return has_room(RoomFor::kSpare, store_.folder(), bytes + bytes / 8);
  }

  bool read(HostId source, const ReadRequest& request, const std::function<void(ByteView)>& on_chunk) try {
    const auto take = [&](ByteView chunk) {
      on_progress_();
      on_chunk(chunk);
    };
    return !silent_.contains(source) && remote_.read(source, request, take, {});
  } catch (const NetworkError&) {
    silent_.insert(source);
    return false;
  }

  bool make_setup_sound(const MendCall::File& wanted) {
    if (stored_setup_checksum(store_.folder())) {
      return true;
    }
    std::string file;
    const auto add = [&](ByteView chunk) { file += as_text(chunk); };
    const auto is_read_from = [&](HostId source) {
      file.clear();
      return read(source, {kSetupFile, 0, wanted.file.length}, add) && setup_checksum(file);
    };
    const auto is_mended = [&] {
      file.clear();
      return read_mended(store_.folder(), kSetupFile, 0, wanted.file.length, add) && setup_checksum(file);
    };
    if (!std::ranges::any_of(wanted.sources, is_read_from) && !is_mended()) {
      return false;
    }
    store_setup(store_.folder(), file);
    sync_parity(store_.folder(), {parity_name(kSetupFile)});
    return true;
  }

  bool make_sent_file_sound(const MendCall::File& wanted) {
    const std::optional<Setup> setup = decode_setup(read_if_there(store_.folder() / kSetupFile));
    const std::vector<ContentId> all = setup ? sent_apart(setup->bundle) : std::vector<ContentId>{};
    const auto id = std::ranges::find(all, wanted.file.name, sent_file_name);
    if (!setup || id == all.end()) {
      return false;
    }
    const StrongIds strong_ids = strong_ids_in(setup->bundle);
    const SentStore sent(store_.folder(), on_progress_);
    sent.borrow({*id}, strong_ids, store_.folder().parent_path(), stored_strong_ids);
    const auto is_received_from = [&](HostId source) {
      sent.receive(*id, strong_ids, [&](const OnData& on_data) {
        read(source, {.name = wanted.file.name, .length = id->size, .omits_zeros = true}, [&](ByteView chunk) {
          // Its length does not tell what it takes, since it may have holes.
          demand_room(RoomFor::kSpare, store_.folder(), chunk.size());
          take_placed_chunk(chunk, on_data);
        });
      });
      return sent.holds(*id);
    };
    if (!sent.holds(*id) && !std::ranges::any_of(wanted.sources, is_received_from)) {
      return false;
    }
    sent.sync({*id});
    sync_parity(store_.folder(), {parity_name(wanted.file.name)});
    return true;
  }

  bool make_result_sound(const MendCall::File& wanted) {
    const StoredFile& file = wanted.file;
    const fs::path path = path_inside(store_.folder(), file.name);
    store_.remove(file.name + kMendingSuffix);  // A crash may have left it, and its parity.
    const OnExit tidy([&] {
      store_.remove(file.name + kMendingSuffix);
      drop_from_cache(path);
    });
    drop_from_cache(path);
    const auto is_fetched_from = [&](HostId source) {
      return store_.fetch(file, [&](uint64_t offset, const auto& on_chunk) {
        return read(source, {file.name, offset, file.length - offset, file.checksum}, on_chunk);
      });
    };
    if (!(is_final_file(file.name) ? store_.holds_final_file(file, on_progress_)
                                   : store_.holds_with_parity(file, on_progress_))) {
      if (!has_room_for(file.length) || !(std::ranges::any_of(wanted.sources, is_fetched_from) || store_.mend(file))) {
        return false;
      }
      // As its other copies do, for when every vote is lost.
      if (own_.proves_its_standing() && std::ranges::count(own_.logs_by_epoch.back().logs, file) > 0) {
        end_log_at(store_.folder(), file.name, file.length, encode_logged_ledger(store_.folder(), own_));
      }
    }
    store_.sync({file.name});
    sync_parity(store_.folder(), {parity_name(file.name)});
    return true;
  }

  const Ledger& own_;
  std::vector<StoredFile> results_;
  const std::function<void()>& on_progress_;
  // A coordinator may call, and begin on the same file, while this thread waits for a host or the disk.
  FileStore store_;
  RemoteFiles remote_;
  Hosts silent_;  // Each would be waited for again with every file.
};

}  // namespace

SoundCopies mend_copies(const MendCall& call, const fs::path& folder, const Ledger& own, const AddressBook& hosts,
                        const std::function<void()>& on_progress) {
  SoundCopies sound;
  Mending mending(folder, own, hosts, on_progress);
  for (const MendCall::File& wanted : call.files) {
    if (own.outcome && mending.make_sound(wanted)) {
      sound.names.insert(wanted.file.name);
    }
  }
  return sound;
}

}  // namespace simclock::cluster
