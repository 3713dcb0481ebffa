#include "rootfs/import/cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <set>

#include "base/cache_folder.h"
#include "base/error.h"
#include "base/folders.h"
#include "base/hash.h"
#include "base/on_exit.h"
#include "rootfs/import/packer.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

// Raise it whenever an image would be packed differently, or refused for a new reason: what is in the cache is not
// judged again.
constexpr uint64_t kFormat = 3;
// A run that has been loaded may be yet to send it.
constexpr Duration kKeptAtLeast = 1h;
constexpr Duration kKeptUnused = 30 * 24h;

// A note's file is this and then the origin's path. Its own time is that of the last use.
struct Note {
  uint64_t origin_sum = 0;
  ContentId id;
};

// Any later write moves it, so damage is found without reading gigabytes.
const fs::file_time_type kPackedTime = std::chrono::file_clock::from_sys(std::chrono::sys_seconds(946'684'800s));

class Cache {
 public:
  Cache() {
    // An image may hold secrets.
    make_folders(notes_.parent_path().parent_path());
    make_folders(notes_, S_IRWXU);
    make_folders(packed_, S_IRWXU);
  }

  Packed find_or_pack(const Origin& origin) const {
    // Inodes, sizes and times would be cheaper, but reproducible builds repeat them all.
    const uint64_t sum = sum_of_contents(origin);
    const std::string path = fs::canonical(origin.path);
    const fs::path note_file = notes_ / fmt::format("{:016x}", hash64(as_view(path + '\0' + origin.name), kFormat));
    // The runs of a study start together, and one packs while the others wait.
    const auto turn = FileDescriptor::open(note_file, O_RDWR | O_CREAT);
    check_call(flock(turn.get(), LOCK_EX), "cannot lock " + note_file.string());
    Note note;
    if (turn.read_fully(mutable_bytes_of(note)) != sizeof note || note.origin_sum != sum || !holds(note.id)) {
      drop_unused();
      note = {sum, pack(origin, note_file)};
      if (sum_of_contents(origin) != sum) {
        throw InputError("it changed while it was being read; run again once it is built");
      }
    }
    turn.seek(0);
    turn.write_all(as_view(std::string(as_text(bytes_of(note))) + path));
    return {file_of(note.id), note.id};
  }

 private:
  [[nodiscard]] fs::path file_of(const ContentId& id) const { return packed_ / id.name(); }

  [[nodiscard]] bool holds(const ContentId& id) const {
    std::error_code absent;
    return fs::last_write_time(file_of(id), absent) == kPackedTime;
  }

  [[nodiscard]] ContentId pack(const Origin& origin, const fs::path& note_file) const {
    const fs::path part = (packed_ / note_file.filename()) += ".part";
    const fs::path scratch = (packed_ / note_file.filename()) += ".tar";
    const OnExit tidy([&] {
      unlink(part.c_str());
      unlink(scratch.c_str());
    });
    const ContentId id = pack_image(origin, part, scratch);
    fs::last_write_time(part, kPackedTime);
    fs::rename(part, file_of(id));
    return id;
  }

  // Others do the same meanwhile, so whatever cannot be read or removed is passed over.
  void drop_unused() const {
    const auto age_of = [](const fs::path& file) {
      struct stat status {};
      return std::chrono::seconds(stat(file.c_str(), &status) == 0 ? time(nullptr) - status.st_ctime : 0);
    };
    std::error_code ignored;
    std::set<fs::path> wanted;
    for (const fs::path& file : fs::directory_iterator(notes_)) {
      const FileDescriptor input(open(file.c_str(), O_RDONLY | O_CLOEXEC));
      std::array<uint8_t, sizeof(Note) + PATH_MAX + 1> bytes{};
      const bool is_whole = input && input.read_fully(bytes) > sizeof(Note);
      const bool has_origin = is_whole && fs::exists(reinterpret_cast<const char*>(&bytes[sizeof(Note)]), ignored);
      if (age_of(file) > (has_origin ? kKeptUnused : kKeptAtLeast) && flock(input.get(), LOCK_SH | LOCK_NB) == 0) {
        fs::remove(file, ignored);
      } else {
        wanted.insert(load<Note>(bytes.data()).id.name());
      }
    }
    for (const fs::path& file : fs::recursive_directory_iterator(packed_)) {
      const std::string name = file.filename();
      if (!wanted.contains(name) && !name.starts_with('.') && fs::is_regular_file(file, ignored) &&
          age_of(file) > kKeptAtLeast) {
        fs::remove(file, ignored);
      }
    }
  }

  fs::path notes_ = cache_folder() / "images/notes";
  fs::path packed_ = packed_folder();
};

}  // namespace

Packed find_or_pack(const Origin& origin) try {
  return Cache().find_or_pack(origin);
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot pack it into {}: {}; XDG_CACHE_HOME chooses another folder",
                               cache_folder().string(), error.what()));
}

fs::path packed_folder() { return cache_folder() / "images/packed"; }

ContentId id_of_packed(const fs::path& file) {
  const std::string name = file.filename();
  constexpr size_t kDigits = 16;
  return {.size = std::stoull(name.substr(2 * kDigits + 1)),
          .low = std::stoull(name.substr(kDigits, kDigits), nullptr, kDigits),
          .high = std::stoull(name.substr(0, kDigits), nullptr, kDigits)};
}

}  // namespace simclock::rootfs
