// SPDX-License-Identifier: GPL-2.0
// Tells the worker why the kernel ends. What the guest did is a result; what the host did must be run again.
#include <linux/panic_notifier.h>
#include <linux/reboot.h>
#include <linux/string.h>

#include "board.h"

void simclock_exit(void) {
  while (true) {
    host_call(exit_group, 1);
  }
}

static void __noreturn end(enum simclock_request_kind kind, int error, const char* before, const char* words) {
  static char text[512] __simclock_host;

  simclock_ask(kind, error, text, scnprintf(text, sizeof(text), "%s%s", before, words));
  simclock_exit();
}

void simclock_host_failed(const char* doing, int error) {
  end(SIMCLOCK_HOST_FAILED, error, "this host cannot ", doing);
}

// Another of its processes may be using the link.
void simclock_host_interfered(void) {
  static const char words[] = "one of a VM's processes was signalled on this host";

  host_call(write, 2, (long)words, sizeof(words) - 1);
  simclock_exit();
}

static int on_panic(struct notifier_block* self, unsigned long unused, void* message) {
  end(SIMCLOCK_STOPPED, 0, "Kernel panic: ", message);
}

static int on_shutdown(struct notifier_block* self, unsigned long how, void* unused) {
  end(SIMCLOCK_STOPPED, 0, "a program told it to ", how == SYS_RESTART ? "reboot" : "halt");
}

static struct notifier_block panics = {.notifier_call = on_panic, .priority = INT_MAX};
static struct notifier_block shutdowns = {.notifier_call = on_shutdown};

static int __init watch_for_endings(void) {
  atomic_notifier_chain_register(&panic_notifier_list, &panics);
  return register_reboot_notifier(&shutdowns);
}
early_initcall(watch_for_endings);
