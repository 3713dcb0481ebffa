#include "profile/code_file.h"

#include <dwarf.h>
#include <elfutils/libdwelf.h>
#include <fcntl.h>
#include <fmt/format.h>

#define HAVE_DECL_BASENAME 1
#include <libiberty/demangle.h>

#include <algorithm>

#include "base/file_descriptor.h"

namespace simclock::profile {
namespace {

namespace fs = std::filesystem;
using guest::samples::kRbp;
using guest::samples::kRip;
using guest::samples::kRsp;

template <class T>
using Allocated = std::unique_ptr<T, decltype(&free)>;

// Where Debian's -dbgsym packages put it. The library's own search may ask a server.
fs::path debugging_file_of(Elf* elf) {
  const void* found = nullptr;
  const ssize_t size = dwelf_elf_gnu_build_id(elf, &found);
  const ByteView id(static_cast<const uint8_t*>(found), std::max<ssize_t>(size, 0));
  return id.empty() ? ""
                    : fmt::format("/usr/lib/debug/.build-id/{:02x}/{:02x}.debug", id[0], fmt::join(id.subspan(1), ""));
}

void add_ranges(Dwarf_Die die, AddressMap<Dwarf_Die>& map) {
  Dwarf_Addr base = 0, start = 0, end = 0;
  for (ptrdiff_t next = 0; (next = dwarf_ranges(&die, next, &base, &start, &end)) > 0;) {
    // The linker leaves what it has discarded at 0.
    if (start > 0 && start < end) {
      map.add(start, end, die);
    }
  }
}

template <class Visit>
void for_each_child(Dwarf_Die parent, Visit visit) {
  Dwarf_Die child;
  for (int is_over = dwarf_child(&parent, &child); is_over == 0; is_over = dwarf_siblingof(&child, &child)) {
    visit(child);
  }
}

void add_inlined(Dwarf_Die scope, uint64_t address, std::string& frames) {
  for_each_child(scope, [&](Dwarf_Die die) {
    if (dwarf_haspc(&die, address) != 1) {
      return;
    }
    Dwarf_Attribute attribute;
    const char* name = dwarf_formstring(dwarf_attr_integrate(&die, DW_AT_linkage_name, &attribute));
    name = name != nullptr ? name : dwarf_diename(&die);
    if (name != nullptr && dwarf_tag(&die) == DW_TAG_inlined_subroutine) {
      frames += ";" + frame_name(name);
    }
    add_inlined(die, address, frames);
  });
}

}  // namespace

UnwindRule UnwindRule::plain(guest::samples::Register base, uint64_t distance) {
  const auto at = [&](uint64_t offset) { return Expression{{.atom = DW_OP_bregx, .number = base, .number2 = offset}}; };
  UnwindRule rule{at(distance + sizeof(uint64_t))};
  rule.saved[kRip] = at(distance);
  rule.saved[kRbp] = base == kRbp ? at(0) : Expression{};
  return rule;
}

std::string frame_name(const std::string& symbol) {
  const Allocated<char> plain(cplus_demangle(symbol.c_str(), DMGL_AUTO), free);
  std::string name = plain ? plain.get() : symbol;
  std::ranges::replace(name, ';', ':');
  return name;
}

CodeFile::CodeFile(const fs::path& copy, std::string name) : name_(std::move(name)) {
  elf_version(EV_CURRENT);
  open(copy);
  Elf* elf = elves_.front().get();
  unwind_tables_.emplace(unwind_tables_.begin(), dwarf_getcfi_elf(elf), dwarf_cfi_end);
  if (const fs::path separate = debugging_file_of(elf); fs::exists(separate)) {
    open(separate);
  }
}

void CodeFile::open(const fs::path& path) {
  Elf* elf = elf_begin(FileDescriptor::open(path, O_RDONLY).get(), ELF_C_READ_MMAP_PRIVATE, nullptr);
  elves_.emplace_back(elf, elf_end);
  read_sections(elf);
  if (Dwarf* dwarf = dwarf_begin_elf(elf, DWARF_C_READ, nullptr)) {
    unwind_tables_.emplace_back(dwarves_.emplace_back(dwarf, dwarf_end), dwarf_getcfi(dwarf));
    Dwarf_Die die;
    for (Dwarf_CU* unit = nullptr; dwarf_get_units(dwarf, unit, &unit, nullptr, nullptr, &die, nullptr) == 0;) {
      add_ranges(die, units_);
    }
  }
}

void CodeFile::read_sections(Elf* elf) {
  size_t names = 0;
  elf_getshdrstrndx(elf, &names);
  uint64_t text = 0;
  GElf_Shdr header;
  for (Elf_Scn* section = elf_nextscn(elf, nullptr); gelf_getshdr(section, &header) != nullptr;
       section = elf_nextscn(elf, section)) {
    const char* found = elf_strptr(elf, names, header.sh_name);
    const std::string_view name = found != nullptr ? found : "";
    if (header.sh_type == SHT_SYMTAB || header.sh_type == SHT_DYNSYM) {
      read_symbols(elf, section, header.sh_link);
    } else if (name == ".text") {
      text = header.sh_addr;
    } else if (!go_ && (name.ends_with(".gopclntab") || name == ".data.rel.ro")) {
      if (const Elf_Data* data = elf_getdata(section, nullptr); data != nullptr && data->d_buf != nullptr) {
        go_ = GoFunctions::find_in({static_cast<const uint8_t*>(data->d_buf), data->d_size}, text);
      }
    }
  }
}

void CodeFile::read_symbols(Elf* elf, Elf_Scn* section, size_t names) {
  // Of a function's names, `write` is the one that people know, and not `__libc_write`.
  const auto obscurity = [](std::string_view name) {
    return std::pair(name.find_first_not_of('_'), std::min(name.find('@'), name.size()));
  };
  GElf_Sym symbol;
  for (int index = 0; gelf_getsym(elf_getdata(section, nullptr), index, &symbol) != nullptr; ++index) {
    const char* name = elf_strptr(elf, names, symbol.st_name);
    if (name != nullptr && GELF_ST_TYPE(symbol.st_info) == STT_FUNC && symbol.st_size > 0) {
      if (const auto* other = symbols_.find(symbol.st_value); other == nullptr || obscurity(name) < obscurity(*other)) {
        symbols_.add(symbol.st_value, symbol.st_value + symbol.st_size, name);
      }
    }
  }
}

uint64_t CodeFile::address_of(uint64_t offset) const {
  GElf_Phdr segment;
  for (int index = 0; gelf_getphdr(elves_.front().get(), index, &segment) != nullptr; ++index) {
    if (segment.p_type == PT_LOAD && offset - segment.p_offset < segment.p_filesz) {
      return offset - segment.p_offset + segment.p_vaddr;
    }
  }
  return 0;
}

std::optional<UnwindRule> CodeFile::rule_at(uint64_t address) const {
  for (const auto& table : unwind_tables_) {
    Dwarf_Frame* found = nullptr;
    if (dwarf_cfi_addrframe(table.get(), address, &found) != 0) {
      continue;
    }
    const Allocated<Dwarf_Frame> frame(found, free);
    UnwindRule rule;
    dwarf_frame_info(found, nullptr, nullptr, &rule.is_of_signal);
    Dwarf_Op* steps = nullptr;
    size_t count = 0;
    if (dwarf_frame_cfa(found, &steps, &count) == 0) {
      rule.frame_address.assign(steps, steps + count);
    }
    std::array<Dwarf_Op, 3> room;
    for (int number = 0; UnwindRule::Expression & saved : rule.saved) {
      if (dwarf_frame_register(found, number++, room.data(), &steps, &count) == 0) {
        saved.assign(steps, steps + count);
      }
    }
    return rule;
  }
  return std::nullopt;
}

void CodeFile::index_functions(Dwarf_Die scope) {
  for_each_child(scope, [this](Dwarf_Die die) {
    dwarf_tag(&die) == DW_TAG_subprogram ? add_ranges(die, functions_) : index_functions(die);
  });
}

std::string CodeFile::inlined_at(uint64_t address) {
  if (const Dwarf_Die* found = units_.find(address)) {
    if (Dwarf_Die unit = *found; !std::exchange(is_indexed_[dwarf_dieoffset(&unit)], true)) {
      index_functions(unit);
    }
  }
  std::string frames;
  if (const Dwarf_Die* function = functions_.find(address)) {
    add_inlined(*function, address, frames);
  }
  return frames;
}

const Place& CodeFile::place_at(uint64_t offset) {
  const auto [known, is_new] = places_.try_emplace(offset);
  Place& place = known->second;
  if (!is_new) {
    return place;
  }
  const uint64_t address = address_of(offset);
  if (const auto frame = go_ ? go_->frame_at(address) : std::nullopt) {
    place = {frame_name(std::string(frame->name)), frame->size ? UnwindRule::plain(kRsp, *frame->size) : UnwindRule{}};
  } else {
    const auto* symbol = symbols_.find(address);
    place = {frame_name(symbol != nullptr ? std::string(*symbol, strcspn(*symbol, "@")) : "[" + name_ + "]"),
             rule_at(address).value_or(place.rule)};
  }
  place.frames += inlined_at(address);
  return place;
}

}  // namespace simclock::profile
