// SPDX-License-Identifier: GPL-2.0
// The host's mappings are the TLB: they follow the guest's page tables, and any of them may be missing.
#include <asm/mmu_context.h>
#include <asm/tlbflush.h>
#include <linux/mm.h>
#include <linux/mman.h>
#include <linux/slab.h>

#include "board.h"

#define FAULT_ON_PRESENT_PAGE 1
#define LEAST_PAGES 256  // With room for fewer, a program might never finish an instruction.
// Up to here the host is told to fill in its page tables at once, which costs a tenth of a fault for each page.
#define MOST_FILLED_BYTES (64 * PAGE_SIZE)

struct change {
  enum { MAP, PROTECT, UNMAP } kind;
  unsigned long start, end;
  unsigned long frame;  // Where the kernel has the bytes of `start`.
  int protection;
};

static struct {
  struct change pending;       // It grows while the next ones join on.
  unsigned long pages_mapped;  // For a program, since all were dropped.
  unsigned long kernel_flushes;
} own __simclock_private;

static unsigned long kernel_flushes __simclock_host;

int init_new_context(struct task_struct* task, struct mm_struct* memory) {
  static u64 last_serial;

  memory->context.code_pages = kmalloc(sizeof(struct xarray), GFP_KERNEL);
  if (!memory->context.code_pages) {
    return -ENOMEM;
  }
  xa_init(memory->context.code_pages);
  memory->context.serial = ++last_serial;
  return 0;
}

void destroy_context(struct mm_struct* memory) {
  simclock_give_up_space(memory);
  xa_destroy(memory->context.code_pages);
  kfree(memory->context.code_pages);
}

void simclock_drop_program_mappings(void) {
  if (own.pages_mapped != 0) {
    host_must(host_call(munmap, 0, TASK_SIZE), "map the memory of a VM's program");
  }
  own.pages_mapped = 0;
}

static void drop_kernel_mappings(void) { host_call(munmap, VMALLOC_START, VMALLOC_END - VMALLOC_START); }

void simclock_catch_up_kernel_mappings(void) {
  if (own.kernel_flushes != kernel_flushes) {
    own.kernel_flushes = kernel_flushes;
    drop_kernel_mappings();
  }
}

static long apply(const struct change* change) {
  const unsigned long size = change->end - change->start;

  if (change->kind == MAP) {
    const bool is_borrowed = change->frame >= SIMCLOCK_SHARED_FILES_AT;

    BUG_ON(is_borrowed && (change->protection & PROT_WRITE));
    own.pages_mapped += change->start < TASK_SIZE ? size / PAGE_SIZE : 0;
    return host_call(mmap, change->start, size, change->protection,
                     MAP_SHARED | MAP_FIXED | (size <= MOST_FILLED_BYTES ? MAP_POPULATE : 0),
                     is_borrowed ? SIMCLOCK_SHARED_FILES_FD : SIMCLOCK_MEMORY_FD,
                     change->frame - (is_borrowed ? SIMCLOCK_SHARED_FILES_AT : PAGE_OFFSET));
  }
  // Protecting fails if any page is missing.
  if (change->kind == PROTECT && host_call(mprotect, change->start, size, change->protection) == 0) {
    return 0;
  }
  return host_call(munmap, change->start, size);
}

// An old page stays readable. So does code, since only some hosts could refuse a read of it.
static int protection_of(pte_t entry) {
  return (pte_read(entry) ? PROT_READ : 0) | (pte_exec(entry) ? PROT_EXEC : 0) |
         (pte_write(entry) && pte_young(entry) && pte_dirty(entry) ? PROT_WRITE : 0);
}

static int kernel_protection_of(pte_t entry) { return PROT_READ | PROT_WRITE; }

static unsigned long frame_of(pte_t entry) { return (unsigned long)simclock_bytes_of(pte_page(entry)); }

static void finish_change(struct mm_struct* memory) {
  const struct change* change = &own.pending;

  if (change->start != change->end) {
    simclock_forget_code(memory, change->start, change->end - change->start);
    // After a fork, most of a process's pages are never touched. The host limits mappings, and then all can go.
    if (own.pages_mapped != 0 && apply(change) < 0) {
      simclock_drop_program_mappings();
    }
  }
  own.pending = (struct change){};
}

static void add_change(struct mm_struct* memory, struct change next) {
  struct change* last = &own.pending;

  if (next.kind == last->kind && next.start == last->end && next.protection == last->protection &&
      (next.kind != MAP || next.frame - last->frame == next.start - last->start)) {
    last->end = next.end;
  } else {
    finish_change(memory);
    *last = next;
  }
}

static void follow_page(struct mm_struct* memory, pte_t* entry, unsigned long page) {
  if (pte_newpage(*entry) && !pte_present(*entry)) {
    add_change(memory, (struct change){UNMAP, page, page + PAGE_SIZE});
  } else if (pte_newpage(*entry) || pte_newprot(*entry)) {
    add_change(memory, (struct change){pte_newpage(*entry) ? MAP : PROTECT, page, page + PAGE_SIZE, frame_of(*entry),
                                       protection_of(*entry)});
  } else {
    return;
  }
  *entry = pte_mkuptodate(*entry);
}

// Each entry of the table stands for 1 << `shift` bytes. Those of the upper three levels are alike.
static void follow_table(struct mm_struct* memory, unsigned long* table, int shift, unsigned long start,
                         unsigned long end) {
  for (unsigned long next; start < end; start = next) {
    unsigned long* entry = &table[(start >> shift) % PTRS_PER_PTE];

    next = min(((start >> shift) + 1) << shift, end);
    if (shift == PAGE_SHIFT) {
      follow_page(memory, (pte_t*)entry, start);
    } else if (*entry & _PAGE_PRESENT) {
      follow_table(memory, __va(*entry & PAGE_MASK), shift - ilog2(PTRS_PER_PTE), start, next);
    } else if (*entry & _PAGE_NEWPAGE) {
      add_change(memory, (struct change){UNMAP, start, next});
      *entry &= ~_PAGE_NEWPAGE;
    }
  }
}

// A program's memory is only synced in its own host process.
int um_tlb_sync(struct mm_struct* memory) {
  const unsigned long start = memory->context.sync_tlb_range_from & PAGE_MASK;
  const unsigned long end = PAGE_ALIGN(min(memory->context.sync_tlb_range_to, TASK_SIZE));

  if (memory == &init_mm) {
    ++kernel_flushes;
    simclock_catch_up_kernel_mappings();
  } else if (end != 0) {
    follow_table(memory, (unsigned long*)memory->pgd, PGDIR_SHIFT, start, end);
    finish_change(memory);
  }
  memory->context.sync_tlb_range_from = memory->context.sync_tlb_range_to = 0;
  return 0;
}

// After a fork that failed, the tree of areas cannot be walked.
void flush_tlb_mm(struct mm_struct* memory) { um_tlb_mark_sync(memory, 0, TASK_SIZE); }

void flush_tlb_all(void) {
  if (current->mm) {
    flush_tlb_mm(current->mm);
  }
}

// With all of its neighbours in the table that one mapping can hold.
static void map_again(const pte_t* entry, unsigned long page, int (*protection)(pte_t)) {
  const long index = pte_index(page);
  struct change change = {MAP, page, page + PAGE_SIZE, frame_of(*entry), protection(*entry)};
  long result;

  for (long step = -1; step <= 1; step += 2) {
    for (long away = step;
         index + away >= 0 && index + away < PTRS_PER_PTE && pte_present(entry[away]) &&
         frame_of(entry[away]) == frame_of(*entry) + away * PAGE_SIZE && protection(entry[away]) == change.protection;
         away += step) {
      change.start = min(change.start, page + away * PAGE_SIZE);
      change.end = max(change.end, page + (away + 1) * PAGE_SIZE);
    }
  }
  change.frame -= page - change.start;
  result = apply(&change);
  if (result == -ENOMEM && own.pages_mapped >= LEAST_PAGES) {
    simclock_drop_program_mappings();
    drop_kernel_mappings();
    result = apply(&change);
  }
  host_must(result, "map the memory of a VM's program");
}

bool simclock_restore_mapping(struct faultinfo* fault) {
  const unsigned long page = FAULT_ADDRESS(*fault) & PAGE_MASK;
  const int needed = FAULT_WRITE(*fault) ? PROT_WRITE : FAULT_FETCH(*fault) ? PROT_EXEC : PROT_READ;
  const pte_t* entry;
  int protection;

  if (!SEGV_IS_FIXABLE(fault) || page >= TASK_SIZE) {
    return false;
  }
  entry = virt_to_pte(current->mm, page);
  protection = entry && pte_present(*entry) ? protection_of(*entry) : 0;
  if (protection & needed) {
    map_again(entry, page, protection_of);
    if (simclock_is_report_due()) {
      simclock_ask(SIMCLOCK_REMAPPING, 0, NULL, 0);
    }
    return true;
  }
  // A handler can read this bit, so it may not tell what the host had in its page tables.
  fault->error_code = (fault->error_code & ~FAULT_ON_PRESENT_PAGE) | ((protection & PROT_READ) != 0);
  return false;
}

bool simclock_restore_kernel_mapping(unsigned long address) {
  const pte_t* entry = is_vmalloc_addr((void*)address) ? virt_to_pte(&init_mm, address) : NULL;

  if (!entry || !pte_present(*entry)) {
    return false;
  }
  map_again(entry, address & PAGE_MASK, kernel_protection_of);
  return true;
}
