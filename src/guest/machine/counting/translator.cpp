#include "guest/machine/counting/translator.h"

#include <algorithm>
#include <bit>

#include "guest/machine/rewriting/assembler.h"

namespace simclock::machine {
namespace {

using Kind = Instruction::Kind;
using Part = Path::Part;

constexpr auto kRax = Assembler::kRax;
constexpr auto kRcx = Assembler::kRcx;
constexpr uint8_t kJumpIfRcxZero = 0xe3;
constexpr uint8_t kShortJump = 0xeb;
constexpr uint8_t kChecksumRotation = 23;

// Whole words that cover a range, and lie in its pages.
std::vector<uint64_t> words_over(Range range) {
  std::vector<uint64_t> words;
  for (uint64_t word = range.start; word < range.end; word += sizeof word) {
    words.push_back(std::min(word, std::max(range.end - sizeof word, page_floor(range.start))));
  }
  return words;
}

Instruction::Field field_of(Assembler::Register number) {
  using R = Registers;
  return std::array{&R::rax, &R::rcx, &R::rdx, &R::rbx, &R::rsp, &R::rbp, &R::rsi, &R::rdi}[number];
}

// Nothing here may change the flags, so sums are made with `lea` and tested with `jrcxz`.
class Translator {
 public:
  Translator(const Path& path, CodeCache& cache)
      : path_(path), cache_(cache), code_(cache.make_room()), result_{.address = path.parts.front().address} {}

  Translation run() && {
    add_entries();
    for (const Part& part : path_.parts) {
      add_part(part);
    }
    if (const Instruction& last = path_.parts.back().instruction; !last.is_branch() || last.is_direct()) {
      add_exit(path_.end, weight_);
    }
    for (const SideExit& exit : side_exits_) {
      code_.aim_here(exit.jump_end);
      add_exit(exit.target, exit.weight);
    }
    result_.code.assign(code_.code().begin(), code_.code().end());
    return std::move(result_);
  }

 private:
  struct SideExit {
    uint64_t jump_end;
    uint64_t target;
    int32_t weight;
  };

  void note_origin(uint64_t address, Instruction::Field borrowed) {
    result_.origins.push_back({code_.here(), address, weight_, borrowed});
  }

  void note_page(uint64_t address) {
    if (std::ranges::count(result_.pages, page_floor(address)) == 0) {
      result_.pages.push_back(page_floor(address));
    }
  }

  void add_return_to_worker(uint64_t next) {
    code_.store_constant(&data_.next, next);
    code_.jump(cache_.exit());
  }

  void restore_rax_and_rcx() {
    code_.load(kRax, &data_.borrowed);
    code_.load(kRcx, &data_.rcx);
  }

  // An indirect jump comes with rax and rcx borrowed, which the check of changeable code needs too.
  void add_entries() {
    const bool changeable = !path_.changeable.empty();
    result_.stale_exit = code_.here();
    if (changeable) {
      restore_rax_and_rcx();
    }
    code_.store_constant(&data_.stale, 1);
    add_return_to_worker(result_.address);

    result_.indirect_entry = code_.here();
    code_.set(kRcx, -result_.address);
    code_.add({0x48, 0x8d, 0x0c, 0x01});  // lea (%rcx,%rax), %rcx
    const uint64_t is_ours = code_.short_jump(kJumpIfRcxZero);
    code_.jump(data_.chains[static_cast<uint16_t>(result_.address)]);
    if (changeable) {
      result_.entry = code_.here();
      code_.store(kRax, &data_.borrowed);
      code_.store(kRcx, &data_.rcx);
      code_.add({0xb9, 0, 0, 0, 0});  // mov $0, %ecx
      code_.aim_short_here(is_ours);
      result_.gate = code_.here();
      add_checksum();
      restore_rax_and_rcx();
    } else {
      code_.aim_short_here(is_ours);
      restore_rax_and_rcx();
      result_.entry = result_.gate = code_.here();
    }
  }

  void add_checksum() {
    note_origin(result_.address, &Registers::rax);
    uint64_t sum = 0;
    for (const uint64_t word : words_over(path_.changeable)) {
      sum = std::rotr(sum + load<uint64_t>(reinterpret_cast<const uint8_t*>(word)), kChecksumRotation);
      load_rax_from(word);
      code_.add({0x48, 0x8d, 0x0c, 0x01, 0xc4, 0xe3, 0xfb, 0xf0, 0xc9, kChecksumRotation});  // lea, rorx
    }
    code_.set(kRax, -sum);
    code_.add({0x48, 0x8d, 0x0c, 0x01, kJumpIfRcxZero, 5});
    code_.jump(result_.stale_exit);
  }

  void load_rax_from(uint64_t address) {
    code_.add({0x48, 0xa1});
    code_.add(bytes_of(address));
  }

  // Borrows rcx, and leaves it zero if the count has run out.
  void add_to_count(int32_t weight) {
    code_.store(kRcx, &data_.rcx);
    code_.absolute({0x8b, 0x0c, 0x25}, &data_.count);       // to ecx
    code_.add({0x8d, 0x49, static_cast<uint8_t>(weight)});  // lea weight(%rcx), %ecx
    code_.absolute({0x89, 0x0c, 0x25}, &data_.count);
    code_.add({0x0f, 0xc9, 0x0f, 0xb6, 0xc9});  // bswap %ecx; movzbl %cl, %ecx
  }

  void add_exit(uint64_t target, int32_t weight) {
    add_to_count(weight);
    const uint64_t ran_out = code_.short_jump(kJumpIfRcxZero);
    code_.load(kRcx, &data_.rcx);
    const uint64_t jump = code_.here();
    code_.jump(jump);
    const uint64_t jump_end = code_.here();
    code_.aim_short_here(ran_out);
    code_.load(kRcx, &data_.rcx);
    code_.aim_here(jump_end);
    result_.links.push_back({target, jump, code_.here()});
    add_return_to_worker(target);
  }

  void add_part(const Part& part) {
    const Instruction& instruction = part.instruction;
    note_page(part.address);
    note_page(part.address + instruction.size - 1);
    if (instruction.kind == Kind::kMovable) {
      add_copy(part);
    } else if (!instruction.is_direct()) {
      add_indirect_branch(part);
    } else if (instruction.kind == Kind::kCall) {
      note_origin(part.address, nullptr);
      push_return_address(part);
    } else if (instruction.kind != Kind::kJump) {
      add_side_exit(part);
    }
    weight_ += part.weight;
  }

  void add_copy(const Part& part) {
    const Instruction& instruction = part.instruction;
    if (instruction.is_pause) {
      return;
    }
    if (const auto copy = instruction.moved(part.address, code_.here())) {
      note_origin(part.address, nullptr);
      code_.add({copy->data(), instruction.size});
      return;
    }
    // What it refers to is out of reach, so a register stands in for rip.
    const auto base = static_cast<Assembler::Register>(instruction.spare_register);
    note_origin(part.address, field_of(base));
    code_.store(base, &data_.borrowed);
    code_.set(base, part.address + instruction.size);
    code_.add({instruction.based_on(base).data(), instruction.size});
    if (!instruction.overwrites_spare) {
      code_.load(base, &data_.borrowed);
    }
  }

  void push_return_address(const Part& part) {
    code_.absolute({0xff, 0x34, 0x25}, cache_.add_constant(part.address + part.instruction.size));
  }

  void add_side_exit(const Part& part) {
    const Instruction& instruction = part.instruction;
    if (instruction.kind == Kind::kCounterJump) {
      // These have only a short form, so it jumps to a long one, and otherwise we jump past that.
      code_.add({instruction.code.data(), instruction.size - 1U});
      code_.add({2, kShortJump, 5});
      code_.jump(code_.here());
    } else {
      code_.jump_if(instruction.condition ^ (part.taken ? 1 : 0), code_.here());
    }
    const uint64_t target = part.address + (part.taken ? instruction.size : instruction.distance);
    side_exits_.push_back({code_.here(), target, weight_ + part.weight});
  }

  void add_indirect_branch(const Part& part) {
    note_origin(part.address, &Registers::rax);
    code_.store(kRax, &data_.borrowed);
    load_target(part);
    if (part.instruction.kind == Kind::kCall) {
      push_return_address(part);
    }
    add_to_count(weight_ + part.weight);
    const uint64_t ran_out = code_.short_jump(kJumpIfRcxZero);
    code_.add({0x0f, 0xb7, 0xc8});                            // movzwl %ax, %ecx
    code_.absolute({0x8b, 0x0c, 0x8d}, data_.chains.data());  // mov chains(,%rcx,4), %ecx
    code_.add({0xff, 0xe1});                                  // jmp *%rcx
    code_.aim_short_here(ran_out);
    code_.jump(cache_.indirect_exit());
  }

  // Into rax.
  void load_target(const Part& part) {
    const Instruction& instruction = part.instruction;
    if (instruction.kind == Kind::kReturn) {
      code_.add({0x58});  // pop
      if (instruction.distance != 0) {
        code_.add({0x48, 0x8d, 0xa4, 0x24});  // lea n(%rsp), %rsp
        code_.add(bytes_of(static_cast<uint32_t>(instruction.distance)));
      }
    } else if (!instruction.memory.empty() && instruction.memory[0].base == &Registers::rip) {
      load_rax_from(part.address + instruction.memory[0].displacement);
    } else {
      add_as_move_to_rax({instruction.code.data(), instruction.size});
    }
  }

  // An indirect jump or call is prefixes, 0xff, and an operand in the form that `mov` takes too.
  void add_as_move_to_rax(ByteView branch) {
    constexpr uint8_t kFs = 0x64, kGs = 0x65, kWideRex = 0x48, kRegisterField = 0x38;
    uint8_t rex = kWideRex;
    for (; branch[0] != 0xff; branch = branch.subspan(1)) {
      if (branch[0] == kFs || branch[0] == kGs) {
        code_.add({branch[0]});
      }
      rex = (branch[0] & 0xf0) == 0x40 ? kWideRex | (branch[0] & 3) : kWideRex;
    }
    code_.add({rex, 0x8b, static_cast<uint8_t>(branch[1] & ~kRegisterField)});
    code_.add(branch.subspan(2));
  }

  const Path& path_;
  CodeCache& cache_;
  CodeCache::Data& data_ = CodeCache::data();
  Assembler code_;
  Translation result_;
  std::vector<SideExit> side_exits_;
  int32_t weight_ = 0;
};

}  // namespace

Translation translate(const Path& path, CodeCache& cache) {
  static_assert(Path::kHeaviest <= INT8_MAX);
  return Translator(path, cache).run();
}

}  // namespace simclock::machine
