#include "guest/vm/vm_folder.h"

#include <fmt/format.h>

#include <set>

#include "guest/guest.h"
#include "guest/kernel/files/standard_files.h"
#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/machine/machine.h"
#include "guest/vm/init/protocol.h"
#include "guest/vm/vm_guest.h"
#include "guest/world.h"
#include "scenario/vm_outlook.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;

fs::path empty_folder_for(GuestId id) {
  fs::path path = fs::absolute(guest::world().scratch_folder_of(id));
  fs::remove_all(path);
  fs::create_directories(path);
  return path;
}

// What a name server would answer.
std::string lines_of_guests(GuestId asker) {
  const scenario::Guest& own = guest::world().scenario().guests[asker];
  const guest::NameBook& book = guest::world().names();
  std::string lines;
  std::string with_final_dots;
  for (GuestId id = 0; id < book.entries().size(); ++id) {
    if (book.are_apart(asker, id)) {
      continue;
    }
    const guest::NameBook::Entry& entry = book.entries()[id];
    std::set<std::string> written{id == asker ? own.host_name() : ""};  // That has a line already.
    const auto add_line = [&](std::vector<std::string> names) {
      std::erase_if(names,
                    [&](const std::string& name) { return !std::ranges::binary_search(book.find(name, asker), id); });
      // C libraries compare names as they are. On a line of its own, such a name is not taken for the guest's full one.
      for (const std::string& name : names) {
        if (written.insert(name + ".").second) {
          with_final_dots += fmt::format("{}\t{}.\n", entry.addresses.front().text(), name);
        }
      }
      std::erase_if(names, [&](const std::string& name) {
        return !written.insert(name).second ||
               std::ranges::count(own.own_names, name, [](const auto& line) { return line.first; }) > 0;
      });
      lines += names.empty() ? "" : fmt::format("{}\t{}\n", entry.addresses.front().text(), fmt::join(names, " "));
    };
    add_line(entry.names);
    for (const auto& [network, names] : entry.scoped.networks) {
      for (const std::string& name : names) {
        add_line({name, guest::NameBook::with_network(name, network)});
      }
    }
    for (const auto& [link, meaning] : book.entries()[asker].scoped.links) {
      add_line({link});
    }
  }
  return lines + with_final_dots;
}

std::map<std::string, std::string> etc_files(GuestId id, const scenario::Guest& own) {
  const bool has_server = has_name_server(own);
  const std::string hosts = kernel::hosts_text(own) + (has_server ? "" : lines_of_guests(id));
  return {{"hosts", hosts},
          {"hostname", own.host_name() + "\n"},
          {"passwd", kernel::passwd_text()},
          {"group", kernel::group_text()},
          {"shadow", kernel::shadow_text()},
          {"gshadow", ""},
          {"machine-id", fmt::format("{:032x}\n", own.address.value)},
          {"localtime", kernel::localtime_text()},
          {"timezone", "Etc/UTC\n"},
          {"host.conf", "multi on\n"},
          {"resolv.conf", has_server ? "nameserver " + kernel::kNameServer.host.text() + "\n" : ""},
          {"nsswitch.conf", fmt::format("passwd: files\ngroup: files\nhosts: files{}\n", has_server ? " dns" : "")}};
}

// Guests can read the command line, and its length moves their memory, so it names nothing of this host's.
std::vector<std::string> command_line(const scenario::Guest& guest, uint64_t seed, const DiskStore& disks) {
  const Duration real_time_at_boot =
      std::chrono::seconds(guest::world().scenario().epoch_seconds) + guest.clock.offset - guest::kUptimeAtStart;
  std::vector<std::string> words{"linux",
                                 fmt::format("mem={}K", guest.memory_bytes / 1024),
                                 fmt::format("seed={}", seed),
                                 "time-travel=inf-cpu",
                                 fmt::format("time-travel-start={}", real_time_at_boot.count()),
                                 "disks=" + disks.describe(),
                                 fmt::format("mtu={}", guest::world().scenario().network.mtu),
                                 "root=/dev/root",
                                 "rootfstype=hostfs",
                                 fmt::format("rootflags={}", kHostBootFolder),
                                 fmt::format("init=/{}", kInitFile),
                                 "uml_dir=.",
                                 "umid=running",
                                 "con=none",
                                 "stderr=1",
                                 "console=stderr",
                                 "quiet"};
  if (guest.reports_assertions) {
    words.emplace_back("assertions");
  }
  return words;
}

// The plan's size moves init's memory and its clock, so it holds nothing that later events could change. Of the
// processes it has only how many there are in `run`.
scenario::Guest what_init_needs(const scenario::Guest& guest) {
  std::vector<scenario::GuestMount> mounts = guest.mounts;
  for (scenario::GuestMount& mount : mounts) {
    mount.image.clear();
  }
  std::optional<scenario::Container> container;
  if (guest.container) {
    container = {.bounds = guest.container->bounds, .has_open_input = guest.container->has_open_input};
  }
  return {.name = guest.name,
          .address = guest.address,
          .processes = std::vector<scenario::Process>(
              std::ranges::count(guest.processes, scenario::Process::Role::kRun, &scenario::Process::role)),
          .working_folder = guest.working_folder,
          .files = guest.files,
          .cpu = {.quota_thousandths = guest.cpu.quota_thousandths, .period = guest.cpu.period},
          .congestion = guest.congestion,
          .user = guest.user,
          .image = guest.image.empty() ? "" : "any",  // Its name would make equal trees differ.
          .mounts = mounts,
          .sysctl = guest.sysctl,
          .readiness = guest.readiness,
          .hostname = guest.hostname,
          .reports_assertions = guest.reports_assertions,
          .container = container,
          .disks = guest.disks};
}

// `memory` is the size of a blank one, or else the image that it is saved in.
template <class Memory>
std::unique_ptr<KernelProcess> start_kernel(GuestId id, const std::vector<std::string>& arguments, Memory& memory) {
  const machine::Machine::WorkerScope scope;
  const int kernel = (kernel::HostPath::bundle() / guest::kBundledVmKernel).descriptor_for_mapping();
  return std::make_unique<KernelProcess>(kernel::descriptor_cache::path_for_others(kernel), arguments,
                                         empty_folder_for(id), std::make_unique<MemoryFile>(memory));
}

}  // namespace

bool has_name_server(const scenario::Guest& guest) {
  return guest::world().presence().has_services() || guest.dns.latency > 0ns || guest.dns.errors > 0 ||
         guest.dns.loss > 0 || scenario::outlook_of_vm(guest::world().scenario(), guest).do_names_change;
}

VmFolder::~VmFolder() {
  std::error_code ignored;
  fs::remove_all(guest::world().scratch_folder_of(id_), ignored);
}

bool VmFolder::renew(const scenario::Renewal& renewal, scenario::Version version) {
  const scenario::Guest& guest = guest::world().scenario().guests[id_];
  const bool is_other_image = guest.image_in(version) != guest.image_in(versions_.present);
  programs_ = version;
  former_versions_ = versions_;
  // Each version numbers the image's files anew.
  versions_.present = is_other_image ? version : versions_.present;
  for (const uint32_t disk : renewal.emptied_disks) {
    empty_disk(disk);
    disk == 0 ? written_copies_.clear() : void();
    versions_.of_volumes = disk == 0 ? versions_.present : versions_.of_volumes;
  }
  return is_other_image;
}

VmFolder::Boot VmFolder::boot(const scenario::Guest& guest, const kernel::NameServer::State& names, uint64_t seed,
                              BootPurpose purpose, std::string kept_sectors,
                              std::vector<guest::CorruptionNotes::Place> damage) {
  const std::string life = fmt::format("{} {}", guest.name, ++boots_);
  const scenario::VmOutlook outlook = scenario::outlook_of_vm(guest::world().scenario(), guest);
  const uint64_t names_fault_seed = Random(outlook.fault_seed_of_names, "dns " + life).next();
  std::vector<devices::DiskQueue> queues;
  for (size_t number = 0; number < guest.disk_count(); ++number) {
    const std::string name = number == 0 ? "disk" : "disk " + guest.disks[number - 1].name;
    queues.emplace_back(scenario::Disk{}, Random(seed, name), guest::FaultDice(fmt::format("{} {}", name, life)));
  }
  const bool changes_image = purpose == BootPurpose::kChangeImage;  // That formats no disk.
  const std::set<uint64_t> written = changes_image ? std::exchange(written_copies_, {}) : std::set<uint64_t>{};
  Boot boot{start_kernel(id_, command_line(guest, seed, disks_), guest.memory_bytes),
            FileServer({what_init_needs(guest),
                        changes_image ? std::vector<uint8_t>(guest.disk_count()) : disks_.take_which_are_blank(),
                        purpose,
                        has_name_server(guest) ? std::optional(ServedNames{guest::world().names().entries(), names,
                                                                           seed, names_fault_seed, id_})
                                               : std::nullopt,
                        outlook.has_quota,
                        {written.begin(), written.end()},
                        std::move(damage)},
                       id_, programs_, LowerTree(id_, versions_, etc_files(id_, guest)), std::move(kept_sectors),
                       written_copies_),
            BoardDisks(disks_, queues)};
  if (changes_image) {
    boot.files.serve_former_tree(LowerTree(id_, former_versions_, etc_files(id_, guest)));
  }
  return boot;
}

std::unique_ptr<KernelProcess> VmFolder::resume(ByteSource& image) const {
  return start_kernel(id_, {"linux", SIMCLOCK_RESUME}, image);
}

}  // namespace simclock::vm
