// SPDX-License-Identifier: GPL-2.0
// Which of the worker's translations each page of a process has. Its page tables say when one no longer holds.
// The worker has them for all its VMs, so what a guest can see depends only on which pages it has run, and never on
// what had been translated already.
#include <linux/mm.h>
#include <linux/mman.h>
#include <linux/pagemap.h>
#include <linux/ptrace.h>
#include <linux/shmem_fs.h>
#include <linux/xarray.h>

#include "board.h"

#define MAPPING_IS_TRANSLATED 30  // A bit of address_space.flags that Linux leaves free.

static u64* const directory = (void*)SIMCLOCK_DIRECTORY_AT;

// Moves on when code may have changed behind the page tables' back.
static unsigned long generation;
static u32 clearings_seen __simclock_private;

// A host that does not overcommit would count all of it, if it could all be written.
void simclock_empty_directory(void) {
  clearings_seen = simclock_translations->clearings;
  host_must(host_call(mmap, SIMCLOCK_DIRECTORY_AT, SIMCLOCK_DIRECTORY_BYTES, PROT_READ,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1),
            "map a VM's translated code (see ulimit -v)");
}

bool simclock_open_directory_at(unsigned long address) {
  if (address - SIMCLOCK_DIRECTORY_AT >= SIMCLOCK_DIRECTORY_BYTES) {
    return false;
  }
  if (host_call(mprotect, address & PAGE_MASK, PAGE_SIZE, PROT_READ | PROT_WRITE) < 0) {
    simclock_drop_program_mappings();
    host_must(host_call(mprotect, address & PAGE_MASK, PAGE_SIZE, PROT_READ | PROT_WRITE),
              "map a VM's translated code");
  }
  return true;
}

static void follow_clearings(void) {
  if (clearings_seen != simclock_translations->clearings) {
    simclock_empty_directory();
  }
}

void simclock_forget_code(struct mm_struct* mm, unsigned long start, unsigned long size) {
  unsigned long page_number;
  void* known;

  xa_for_each_range(mm->context.code_pages, page_number, known, start / PAGE_SIZE, (start + size - 1) / PAGE_SIZE) {
    xa_erase(mm->context.code_pages, page_number);
    directory[page_number] = 0;
  }
}

void simclock_forget_all_code(void) { ++generation; }

void simclock_note_writer(struct address_space* file) {
  if (test_and_clear_bit(MAPPING_IS_TRANSLATED, &file->flags)) {
    simclock_forget_all_code();
  }
}

void simclock_forget_outdated_code(void) {
  if (current->mm->context.code_generation != generation) {
    current->mm->context.code_generation = generation;
    simclock_forget_code(current->mm, 0, TASK_SIZE);
  }
  follow_clearings();
}

struct page* simclock_runnable_page_at(unsigned long address) {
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

static unsigned long translate(struct page* page, unsigned long address, bool is_watched, bool is_stale,
                               bool is_observed) {
  static struct simclock_code_page code __simclock_host;
  struct page* next;
  unsigned long number;

  code.frame = is_watched ? 0 : page_to_pfn(page) + 1;
  code.shared_page = is_watched ? simclock_shared_page_of(page) : 0;
  for (int index = 0; index < SIMCLOCK_DEBUG_ADDRESSES; ++index) {
    const unsigned long offset = current->mm->context.breakpoints[index] - (address & PAGE_MASK);

    code.breakpoints[index] = offset < PAGE_SIZE ? offset + 1 : 0;
    code.shared_page = offset < PAGE_SIZE ? 0 : code.shared_page;
  }
  number = simclock_translations->places[code.shared_page] - 1UL;
  if (number < SIMCLOCK_MAX_CODE_PAGES && !is_stale &&
      simclock_translations->entries[number][is_observed][offset_in_page(address)]) {
    return number;
  }
  next = simclock_runnable_page_at(address + PAGE_SIZE);
  code.entry = offset_in_page(address);
  code.is_stale = is_stale;
  code.is_observed = is_observed;
  code.size = next ? sizeof(code.bytes) : PAGE_SIZE;
  memcpy(code.bytes, simclock_bytes_of(page), PAGE_SIZE);
  if (next) {
    memcpy(code.bytes + PAGE_SIZE, simclock_bytes_of(next), code.size - PAGE_SIZE);
  }
  number = simclock_ask(SIMCLOCK_TRANSLATE, time_travel_now(), &code, sizeof(code))->reply.time;
  follow_clearings();
  return number;
}

static unsigned long look_up(unsigned long address, bool is_observed) {
  const u32* entries = address < TASK_SIZE ? (const u32*)directory[address / PAGE_SIZE] : NULL;

  return entries ? entries[address + is_observed * PAGE_SIZE] : 0;
}

unsigned long simclock_translation_of(unsigned long address, bool is_stale, bool is_observed) {
  struct xarray* pages = current->mm->context.code_pages;
  const unsigned long known = is_stale ? 0 : look_up(address, is_observed);
  struct page* page;
  unsigned long number;
  bool is_noted = true;
  void* note;  // It says whether the page was watched when it was first run.

  if (known) {
    return SIMCLOCK_TRANSLATIONS_AT + known;
  }
  page = simclock_runnable_page_at(address);
  if (!page) {
    return 0;
  }
  note = xa_load(pages, address / PAGE_SIZE);
  if (!note) {
    note = xa_mk_value(watch_for_changes(address));
    // Waiting for memory would let the page go. Without a note, the next jump to it only comes here again.
    is_noted = !xa_is_err(xa_store(pages, address / PAGE_SIZE, note, GFP_ATOMIC | __GFP_NOWARN));
  }
  number = translate(page, address, xa_to_value(note), is_stale, is_observed);
  if (number == SIMCLOCK_MAX_CODE_PAGES) {
    return 0;
  }
  if (is_noted) {
    directory[address / PAGE_SIZE] = (u64)simclock_translations->entries[number] - (address & PAGE_MASK) * sizeof(u32);
  }
  return SIMCLOCK_TRANSLATIONS_AT + simclock_translations->entries[number][is_observed][offset_in_page(address)];
}

bool simclock_is_telltale_at(unsigned long address) {
  u8 code[SIMCLOCK_LONGEST_INSTRUCTION];
  struct page* page;
  size_t size = 0;

  for (; size < sizeof(code) && (page = simclock_runnable_page_at(address + size)); ++size) {
    code[size] = ((const u8*)simclock_bytes_of(page))[offset_in_page(address + size)];
  }
  return size != 0 && simclock_ask(SIMCLOCK_TELLTALE, time_travel_now(), code, size)->reply.time != 0;
}
