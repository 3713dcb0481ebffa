// SPDX-License-Identifier: GPL-2.0
// Which of the worker's translations each page of a process has. Its page tables say when one no longer holds.
#include <as-layout.h>
#include <asm/unistd.h>
#include <linux/mm.h>
#include <linux/mman.h>
#include <linux/pagemap.h>
#include <linux/ptrace.h>
#include <linux/shmem_fs.h>
#include <linux/time-internal.h>
#include <linux/xarray.h>
#include <os.h>

#include "board.h"

#define MAPPING_IS_TRANSLATED 30  // A bit of address_space.flags that Linux leaves free.
#define HOST_MAP_FLAGS (MAP_FIXED_NOREPLACE | MAP_NORESERVE)

// Moves on when code may have changed behind the page tables' back.
static unsigned long generation;

static void set_directory(struct mm_struct* mm, unsigned long page_number, u64 value) {
  simclock_check_tracing(syscall(__NR_ptrace, PTRACE_POKEDATA, mm->context.id.pid,
                                 SIMCLOCK_DIRECTORY_AT + page_number * sizeof(u64), value));
}

void simclock_forget_code(struct mm_struct* mm, unsigned long start, unsigned long size) {
  unsigned long page_number;
  void* known;

  xa_for_each_range(mm->context.code_pages, page_number, known, start / PAGE_SIZE, (start + size - 1) / PAGE_SIZE) {
    xa_erase(mm->context.code_pages, page_number);
    set_directory(mm, page_number, 0);
  }
}

void simclock_forget_all_code(void) { ++generation; }

void simclock_note_writer(struct address_space* file) {
  if (test_and_clear_bit(MAPPING_IS_TRANSLATED, &file->flags)) {
    simclock_forget_all_code();
  }
}

static void forget_outdated_code(struct mm_struct* mm) {
  if (mm->context.code_generation != generation) {
    mm->context.code_generation = generation;
    simclock_forget_code(mm, 0, TASK_SIZE);
  }
}

static struct page* runnable_page_at(unsigned long address) {
  const pte_t* entry = address < TASK_SIZE ? virt_to_pte(current->mm, address) : NULL;

  return entry && pte_present(*entry) && pte_exec(*entry) ? pte_page(*entry) : NULL;
}

// Whether we will hear of any change to the page. Nothing counts the writers of a memfd.
static bool watch_for_changes(unsigned long address) {
  const struct vm_area_struct* area = vma_lookup(current->mm, address);

  if (!area || (area->vm_flags & (VM_WRITE | VM_SHARED))) {
    return false;
  }
  if (!area->vm_file) {
    return true;
  }
  set_bit(MAPPING_IS_TRANSLATED, &area->vm_file->f_mapping->flags);
  return !shmem_file(area->vm_file) && !inode_is_open_for_write(area->vm_file->f_mapping->host);
}

static unsigned long translate(struct page* page, unsigned long address, bool is_stale, bool is_observed) {
  static struct simclock_code_page code;
  struct page* next = runnable_page_at(address + PAGE_SIZE);
  const u32 clearings = simclock_translations->clearings;
  unsigned long number;

  code.frame = watch_for_changes(address) ? 0 : page_to_pfn(page) + 1;
  for (int index = 0; index < SIMCLOCK_DEBUG_ADDRESSES; ++index) {
    const unsigned long offset = current->mm->context.breakpoints[index] - (address & PAGE_MASK);

    code.breakpoints[index] = offset < PAGE_SIZE ? offset + 1 : 0;
  }
  code.entry = offset_in_page(address);
  code.is_stale = is_stale;
  code.is_observed = is_observed;
  code.size = next ? sizeof(code.bytes) : PAGE_SIZE;
  memcpy(code.bytes, page_address(page), PAGE_SIZE);
  if (next) {
    memcpy(code.bytes + PAGE_SIZE, page_address(next), code.size - PAGE_SIZE);
  }
  number = simclock_ask(SIMCLOCK_TRANSLATE, time_travel_now(), &code, sizeof(code))->reply.time;
  if (simclock_translations->clearings != clearings) {
    simclock_forget_all_code();
    forget_outdated_code(current->mm);
  }
  return number;
}

unsigned long simclock_translation_of(unsigned long address, bool is_stale, bool is_observed) {
  struct xarray* pages = current->mm->context.code_pages;
  struct page* page = runnable_page_at(address);
  const u32* entries;
  unsigned long number;
  void* known;

  forget_outdated_code(current->mm);
  if (!page) {
    return 0;
  }
  known = xa_load(pages, address / PAGE_SIZE);
  number = xa_to_value(known);
  if (!known || is_stale || !simclock_translations->entries[number][is_observed][offset_in_page(address)]) {
    number = translate(page, address, is_stale, is_observed);
    if (number == SIMCLOCK_MAX_CODE_PAGES) {
      return 0;
    }
    // Waiting for memory would let the page go. Without a note, the next jump to it only comes here again.
    if (!xa_is_err(xa_store(pages, address / PAGE_SIZE, xa_mk_value(number), GFP_ATOMIC | __GFP_NOWARN))) {
      entries = simclock_translations->entries[number][0];
      set_directory(current->mm, address / PAGE_SIZE, (u64)entries - (address & PAGE_MASK) * sizeof(*entries));
    }
  }
  return SIMCLOCK_TRANSLATIONS_AT + simclock_translations->entries[number][is_observed][offset_in_page(address)];
}

bool simclock_is_telltale_at(unsigned long address) {
  u8 code[SIMCLOCK_LONGEST_INSTRUCTION];
  struct page* page;
  size_t size = 0;

  for (; size < sizeof(code) && (page = runnable_page_at(address + size)); ++size) {
    code[size] = ((const u8*)page_address(page))[offset_in_page(address + size)];
  }
  return size != 0 && simclock_ask(SIMCLOCK_TELLTALE, time_travel_now(), code, size)->reply.time != 0;
}

static void map_on_host(unsigned long at, size_t size, long protection, long flags, long descriptor) {
  if (syscall(__NR_mmap, at, size, protection, flags | HOST_MAP_FLAGS, descriptor, 0L) != at) {
    simclock_host_failed("map a VM's translated code (see ulimit -v)", 0);
  }
}

// From here to the top of the host's stack. It stays, so that `ps` can tell whose process this is.
extern char* program_invocation_name;

static unsigned long page_of_the_command_line(void) { return (unsigned long)program_invocation_name & PAGE_MASK; }

// In a program's new process, which has its own copy.
void simclock_wipe_the_hosts_stack(void) {
  memset((void*)page_of_the_command_line(), 0, offset_in_page(program_invocation_name));
  // Without this page below it, the stack would grow again to meet a wild pointer.
  if (syscall(__NR_mmap, page_of_the_command_line() - PAGE_SIZE, PAGE_SIZE, (long)PROT_NONE,
              (long)(MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS), -1L, 0L) == -1) {
    syscall(__NR_exit, 1L);
  }
}

// A program's process is a copy of the kernel's, with the host's stack and the pages that tell the host's time.
void simclock_unmap_the_hosts(struct mm_id* program) {
  const unsigned long past_ours = SIMCLOCK_DIRECTORY_AT + SIMCLOCK_DIRECTORY_BYTES;

  unmap(program, 0, STUB_START);
  unmap(program, past_ours, page_of_the_command_line() - PAGE_SIZE - past_ours);
}

// Programs inherit these from the kernel's process.
static int __init map_translations(void) {
  BUILD_BUG_ON(offsetof(struct simclock_translations, site_count) != SIMCLOCK_WRITABLE_BYTES);
  BUILD_BUG_ON(SIMCLOCK_TRANSLATIONS_AT + sizeof(struct simclock_translations) > SIMCLOCK_DIRECTORY_AT);
  map_on_host(SIMCLOCK_TRANSLATIONS_AT, sizeof(struct simclock_translations), PROT_READ | PROT_EXEC, MAP_SHARED,
              SIMCLOCK_TRANSLATIONS_FD);
  map_on_host(SIMCLOCK_DIRECTORY_AT, SIMCLOCK_DIRECTORY_BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  if (syscall(__NR_mprotect, SIMCLOCK_TRANSLATIONS_AT, (long)SIMCLOCK_WRITABLE_BYTES, PROT_READ | PROT_WRITE) != 0) {
    simclock_host_failed("map a VM's translated code (see vm.max_map_count)", 0);
  }
  return 0;
}
early_initcall(map_translations);
