#include "cluster/coordinator/gathering/file_fetcher.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <utility>

#include "base/deferred_signals.h"
#include "base/error.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "blocks/pack_file.h"
#include "cluster/coordinator/gathering/blend.h"
#include "cluster/store/sent_store.h"
#include "engine/files/catalog.h"
#include "guest/sent_file.h"

namespace simclock::cluster {
namespace {

using engine::BlockRun;
using Copy = HostFolders::Copy;

constexpr uint32_t kBlocksInOneRead = 256;
// So many are fetched in the order of the packs, and their sums then taken in the order of the file.
constexpr uint64_t kBlocksInAPass = 1 << 18;
constexpr size_t kMostOpenPacks = 64;
constexpr size_t kMostRunsKept = 16;
constexpr size_t kCatalogsAtOnce = 16;

class FileFetcher {
 public:
  FileFetcher(const AddressBook& address_book, const std::filesystem::path& results, const Hosts& hosts,
              IfHostsAreSilent if_silent)
      : folders_(address_book, results, hosts), if_silent_(if_silent) {}

  std::optional<std::string> locate(const records::WantedFile& wanted) {
    Session session(*this);
    for (const Listed& listed : entries_of(wanted)) {
      if (const auto runs = runs_of(session, listed)) {
        std::string location = "runs";
        std::ranges::for_each(*runs, [&](const BlockRun& run) { location += as_text(bytes_of(run)); });
        return location;
      }
    }
    return std::nullopt;
  }

  records::FileSupply::Position position_of(const records::WantedFile& wanted) {
    Session session(*this);
    for (const Listed& listed : entries_of(wanted)) {
      if (auto runs = runs_of(session, listed); runs && !runs->empty()) {
        const records::FileSupply::Position position{runs->front().pack, runs->front().first_slot};
        // Else the catalog would be read again, and out of its order.
        if (const std::scoped_lock lock(mutex_); runs->size() <= kMostRunsKept) {
          kept_runs_[&listed] = std::move(*runs);
        }
        return position;
      }
    }
    return {};
  }

  void copy(const records::WantedFile& wanted, const FileDescriptor& into) {
    for (uint64_t recalls = folders_.recalls(); !try_to_copy(wanted, into);) {
      if (const uint64_t now = folders_.recalls(); std::exchange(recalls, now) != now) {
        continue;
      }
      const Hosts silent = folders_.out_of_reach();
      if (!silent.empty() && if_silent_ == IfHostsAreSilent::kFail) {
        throw std::system_error(
            EHOSTUNREACH, std::generic_category(),
            fmt::format("the guests' files are saved, but `simclock resume` has yet to fetch them from {}",
                        host_names(silent)));
      }
      // Only if every host could be asked is the file known to be lost.
      std::string unknown = silent.empty() ? "" : fmt::format(", and {} did not", host_names(silent));
      for (const auto& [host, error] : folders_.read_errors()) {
        unknown += fmt::format(", and {} could not read its files ({})", host_name(host), error);
      }
      throw std::runtime_error(unknown.empty() ? "no host has a sound copy"
                                               : "no host that answers has a sound copy" + unknown);
    }
  }

 private:
  struct Listed {
    engine::CatalogEntry entry;
    const std::vector<Copy>* catalog = nullptr;
  };

  using Room = std::array<uint8_t, kBlocksInOneRead * kSummedBytes>;
  // Connections and memory, which a later call takes over.
  struct Tools {
    HostFolders::Reader reader;
    // Not cleared, since a small file touches little of it.
    std::unique_ptr<Room> room = std::make_unique_for_overwrite<Room>();
    std::map<const Copy*, blocks::PackFile> packs;  // By the copy that gave the table.
    const Copy* source = nullptr;                   // That they read from.
  };
  class Session {
   public:
    explicit Session(FileFetcher& fetcher) : fetcher_(fetcher) {
      const std::scoped_lock lock(fetcher_.mutex_);
      std::list<Tools>& idle = fetcher_.idle_;
      idle.empty() ? void(tools_.push_back({HostFolders::Reader(fetcher_.folders_)}))
                   : tools_.splice(tools_.end(), idle, idle.begin());
    }
    Session(const Session&) = delete;
    ~Session() {
      const std::scoped_lock lock(fetcher_.mutex_);
      fetcher_.idle_.splice(fetcher_.idle_.begin(), tools_);
    }

    Tools* operator->() { return &tools_.front(); }

    // Returns whether `use` found one of them sound.
    bool use_any(const std::vector<Copy>& copies,
                 const std::function<void(const Copy&, const engine::ReadRange&)>& use) {
      HostFolders::Reader& reader = tools_.front().reader;
      return std::ranges::any_of(copies, [&](const Copy& copy) {
        try {
          use(copy, [&](uint64_t offset, MutableByteView bytes) { return reader.read(copy, offset, bytes); });
          return true;
        } catch (const std::runtime_error&) {
          reader.forget_what_was_read();
          return false;
        }
      });
    }

    // Returns the blocks' sums, or nothing if no copy is sound.
    std::span<const blocks::Listed> read_blocks(const std::vector<Copy>& copies, uint32_t first,
                                                MutableByteView bytes) {
      if (tools_.front().packs.size() > kMostOpenPacks) {
        tools_.front().packs.clear();
      }
      const blocks::PackFile* pack = nullptr;
      const auto read_at_once = [&](const Copy& copy, const auto&) {
        pack = &table_of(copy);
        read_by(*pack, copy, first, bytes);
      };
      // Each copy may be damaged in other blocks, or in its table.
      const auto read_one_by_one = [&](const Copy& with_table, const auto&) {
        pack = &table_of(with_table);
        for (uint32_t block = 0; block < bytes.size() / kSummedBytes; ++block) {
          const auto read_block = [&](const Copy& copy, const auto&) {
            read_by(*pack, copy, first + block, bytes.subspan(block * kSummedBytes, kSummedBytes));
          };
          records::require(use_any(copies, read_block), "a block has no sound copy");
        }
      };
      if (!use_any(copies, read_at_once) && !use_any(copies, read_one_by_one)) {
        return {};
      }
      return std::span(pack->table()).subspan(first, bytes.size() / kSummedBytes);
    }

   private:
    const blocks::PackFile& table_of(const Copy& copy) {
      Tools& tools = tools_.front();
      tools.source = &copy;
      const auto read = [&tools](uint64_t offset, MutableByteView part) {
        records::require(tools.reader.read(*tools.source, offset, part), "a pack is cut short");
      };
      return tools.packs.try_emplace(&copy, copy.name, copy.length, read).first->second;
    }

    void read_by(const blocks::PackFile& table, const Copy& source, uint32_t first, MutableByteView bytes) {
      tools_.front().source = &source;
      table.read(first, bytes);
    }

    FileFetcher& fetcher_;
    std::list<Tools> tools_;
  };

  bool try_to_copy(const records::WantedFile& wanted, const FileDescriptor& into) {
    const ContentId& id = wanted.id;
    Session session(*this);
    const auto is_copied_by = [&](const Listed& listed) { return copy_listed(session, listed, into); };
    const auto is_sent_from = [&](const Copy& source) { return copy_sent(session, source, id, into); };
    return std::ranges::any_of(entries_of(wanted), is_copied_by) ||
           (wanted.number == 0 &&
            std::ranges::any_of(folders_.copies_everywhere(sent_file_name(id), id.size), is_sent_from)) ||
           (wanted.number == 0 && piece_together_sent(session, id, into));
  }

  // Of each pair of hosts' copies.
  const std::vector<Blend>& blends_of(Session& session, const std::vector<Copy>& catalog) {
    const std::scoped_lock lock(blends_mutex_);
    const auto [blends, is_new] = blends_.try_emplace({&catalog, folders_.recalls()});
    const auto reader_of = [&](const Copy& copy) {
      return [&](uint64_t offset, MutableByteView bytes) {
        return offset < copy.length &&
               session->reader.read(copy, offset, bytes.first(std::min<uint64_t>(bytes.size(), copy.length - offset)));
      };
    };
    for (auto one = catalog.begin(); is_new && one != catalog.end(); ++one) {
      for (auto other = one + 1; other != catalog.end(); ++other) {
        for (const uint64_t length :
             one->mends && other->mends ? std::set{one->length, other->length} : std::set<uint64_t>{}) {
          blends->second.emplace_back(length, reader_of(*one), reader_of(*other));
        }
      }
    }
    return blends->second;
  }

  // `use` throws records::DamagedRecords unless it is given sound bytes.
  void use_catalog(Session& session, const std::vector<Copy>& catalog,
                   const std::function<void(const engine::ReadRange&, uint64_t length)>& use) {
    if (session.use_any(catalog, [&](const Copy& copy, const engine::ReadRange& read) { use(read, copy.length); })) {
      return;
    }
    for (const Blend& blend : blends_of(session, catalog)) {
      const auto is_sound = [&](const Blend::Read& read) {
        try {
          use(read, blend.length());
          return true;
        } catch (const records::DamagedRecords&) {
          return false;
        }
      };
      if (blend.try_each(is_sound)) {
        return;
      }
    }
  }

  static auto key_of(const Listed& listed) {
    return std::tuple(listed.entry.guest, listed.entry.number, listed.entry.id);
  }

  // An abandoned epoch's catalog may have it too.
  std::span<const Listed> entries_of(const records::WantedFile& wanted) {
    std::call_once(has_read_catalogs_, &FileFetcher::read_catalogs, this);
    const std::tuple key(wanted.number == 0 ? 0 : wanted.guest, wanted.number, wanted.id);
    return {std::ranges::lower_bound(entries_, key, {}, key_of), std::ranges::upper_bound(entries_, key, {}, key_of)};
  }

  std::optional<std::vector<BlockRun>> runs_of(Session& session, const Listed& listed) {
    if (const std::scoped_lock lock(mutex_); kept_runs_.contains(&listed)) {
      return kept_runs_.at(&listed);
    }
    std::optional<std::vector<BlockRun>> runs;
    use_catalog(session, *listed.catalog,
                [&](const engine::ReadRange& read, uint64_t) { runs = engine::read_runs(read, listed.entry); });
    return runs;
  }

  void read_catalogs() {
    for (const auto& [name, copy] : folders_.list()) {
      if (const auto pack = engine::pack_at(name)) {
        packs_[*pack].push_back(copy);
      } else if (name.starts_with(engine::kCatalogPrefix)) {
        catalogs_[copy.name].push_back(copy);
      }
    }
    std::vector<const std::vector<Copy>*> catalogs;
    std::ranges::transform(catalogs_, std::back_inserter(catalogs), [](const auto& each) { return &each.second; });
    in_parallel(catalogs.size(), kCatalogsAtOnce, [&](size_t item, size_t) {
      Session session(*this);
      use_catalog(session, *catalogs[item], [&](const engine::ReadRange& read, uint64_t length) {
        const std::vector<engine::CatalogEntry> entries = engine::read_catalog(read, length);
        const std::scoped_lock lock(mutex_);
        std::ranges::transform(entries, std::back_inserter(entries_), [&](const engine::CatalogEntry& entry) {
          return Listed{entry, catalogs[item]};
        });
      });
    });
    std::ranges::sort(entries_, {}, key_of);
  }

  // The copy's zeros are holes.
  static void empty_out(const FileDescriptor& file, uint64_t size) {
    // Linux takes a cut to 0 for the replacing of a file, and then writes it out as soon as it is closed.
    if (lseek(file.get(), 0, SEEK_END) != 0) {
      check_call(ftruncate(file.get(), 0), "cannot empty a guest's file");
    }
    check_call(ftruncate(file.get(), static_cast<off_t>(size)), "cannot set the size of a guest's file");
  }

  static void write_within(const FileDescriptor& file, uint64_t size, uint64_t offset, ByteView bytes) {
    DeferredSignals::throw_if_pending();
    file.seek(offset);
    file.write_all(bytes.first(std::min(bytes.size(), size - std::min(size, offset))));
  }

  bool copy_listed(Session& session, const Listed& listed, const FileDescriptor& into) {
    const ContentId& id = listed.entry.id;
    std::optional<std::vector<BlockRun>> runs = runs_of(session, listed);
    if (!runs) {
      return false;
    }
    empty_out(into, id.size);
    ContentSummer summer;
    for (std::span<BlockRun> rest = *runs; !rest.empty();) {
      std::vector<std::pair<uint64_t, uint64_t>> sums;
      for (const BlockRun& run : take_pass(rest)) {
        const auto bytes = std::span(*session->room).first(run.count * kSummedBytes);
        const auto copies = packs_.find(run.pack);
        const auto slots = copies == packs_.end() ? std::span<const blocks::Listed>{}
                                                  : session.read_blocks(copies->second, run.first_slot, bytes);
        if (slots.empty()) {
          return false;
        }
        for (uint64_t block = run.first_block; const blocks::Listed& slot : slots) {
          sums.emplace_back(block++, uint64_t{slot.sum});
        }
        write_within(into, id.size, run.first_block * kSummedBytes, bytes);
      }
      std::ranges::sort(sums);
      std::ranges::for_each(sums, [&](const auto& each) { summer.add_sum(each.first, each.second); });
    }
    return summer.finish(id.size) == id;
  }

  static std::vector<BlockRun> take_pass(std::span<BlockRun>& rest) {
    std::vector<BlockRun> pass;
    for (uint64_t blocks = 0; blocks < kBlocksInAPass && !rest.empty(); blocks += pass.back().count) {
      BlockRun& run = rest.front();
      const uint32_t count = std::min(run.count, kBlocksInOneRead);
      pass.push_back({run.first_block, run.pack, run.first_slot, count});
      run = {run.first_block + count, run.pack, run.first_slot + count, run.count - count};
      rest = rest.subspan(run.count == 0 ? 1 : 0);
    }
    std::ranges::sort(pass, {}, [](const BlockRun& run) { return std::pair(run.pack, run.first_slot); });
    return pass;
  }

  static bool copy_sent(Session& session, const Copy& source, const ContentId& id, const FileDescriptor& into) {
    empty_out(into, id.size);
    ContentSummer summer;
    const auto take = [&](uint64_t offset, ByteView bytes) {
      summer.add(offset, bytes);
      write_within(into, id.size, offset, bytes);
    };
    return session->reader.read_data(source, take) && summer.finish(id.size) == id;
  }

  // Fills `block` from the copy that is most likely right. Returns false if none can be read.
  static bool choose_block(Session& session, const std::vector<Copy>& copies, uint64_t offset,
                           const std::set<uint64_t>& stored_sums, MutableByteView block) {
    // Damage often leaves zeros, in a block and in its sum alike. So those agree with less proof than other bytes.
    enum class Fit : uint8_t { kUnread, kZeros, kUnproven, kZerosBySum, kBySum };
    Fit best = Fit::kUnread;
    for (auto copy = copies.begin(); copy != copies.end() && best != Fit::kBySum; ++copy) {
      std::array<uint8_t, kSummedBytes> found{};
      const MutableByteView part = MutableByteView(found).first(block.size());
      if (!session->reader.read(*copy, offset, part)) {
        continue;
      }
      const uint64_t sum = block_sum(found);
      const Fit by_sum = sum != 0 ? Fit::kBySum : Fit::kZerosBySum;
      const Fit without_sum = sum != 0 ? Fit::kUnproven : Fit::kZeros;
      const Fit fit = stored_sums.contains(sum) ? by_sum : without_sum;
      if (fit > best) {
        best = fit;
        copy_bytes(part, block.data());
      }
    }
    return best != Fit::kUnread;
  }

  // Each copy may be damaged in other blocks, or in the sums that follow them.
  bool piece_together_sent(Session& session, const ContentId& id, const FileDescriptor& into) {
    const std::vector<Copy> copies = folders_.copies_everywhere(sent_file_name(id), guest::kept_size_of(id));
    empty_out(into, id.size);
    ContentSummer summer;
    for (uint64_t first = 0; first < guest::blocks_in(id); first += kBlocksInOneRead) {
      std::vector<std::set<uint64_t>> sums(std::min<uint64_t>(kBlocksInOneRead, guest::blocks_in(id) - first));
      for (const Copy& copy : copies) {
        Bytes stored(sums.size() * sizeof(uint64_t));
        const bool is_read = session->reader.read(copy, guest::sums_offset_in(id) + first * sizeof(uint64_t), stored);
        for (size_t block = 0; is_read && block < sums.size(); ++block) {
          sums[block].insert(load<uint64_t>(&stored[block * sizeof(uint64_t)]));
        }
      }
      for (size_t block = 0; block < sums.size(); ++block) {
        const uint64_t offset = (first + block) * kSummedBytes;
        const auto bytes = std::span(*session->room).first(std::min<uint64_t>(kSummedBytes, id.size - offset));
        if (!choose_block(session, copies, offset, sums[block], bytes)) {
          return false;
        }
        if (!is_all_zeros(bytes)) {
          summer.add(offset, bytes);
          write_within(into, id.size, offset, bytes);
        }
      }
    }
    return summer.finish(id.size) == id;
  }

  HostFolders folders_;
  IfHostsAreSilent if_silent_;
  std::once_flag has_read_catalogs_;
  std::map<engine::PackId, std::vector<Copy>> packs_;
  std::map<std::string, std::vector<Copy>> catalogs_;
  std::vector<Listed> entries_;  // By key_of.
  std::mutex mutex_;
  std::list<Tools> idle_;
  std::mutex blends_mutex_;
  // By the catalog, and by how often silent hosts had been given another chance.
  std::map<std::pair<const std::vector<Copy>*, uint64_t>, std::vector<Blend>> blends_;
  std::map<const Listed*, std::vector<BlockRun>> kept_runs_;
};

}  // namespace

records::FileSupply fetch_from(const AddressBook& address_book, const std::filesystem::path& results,
                               const Hosts& hosts, const SentSources* sent, IfHostsAreSilent if_silent) {
  const auto fetcher = std::make_shared<FileFetcher>(address_book, results, hosts, if_silent);
  const auto is_sent = [sent](const records::WantedFile& wanted) {
    return wanted.number == 0 && sent != nullptr && sent->has(wanted.id);
  };
  const auto copy = [=](const records::WantedFile& wanted, const FileDescriptor& into) {
    is_sent(wanted) ? sent->copy(wanted.id, into) : fetcher->copy(wanted, into);
  };
  const auto position_of = [=](const records::WantedFile& wanted) {
    return is_sent(wanted) ? records::FileSupply::Position{} : fetcher->position_of(wanted);
  };
  return {copy, std::bind_front(&FileFetcher::locate, fetcher), position_of};
}

}  // namespace simclock::cluster
