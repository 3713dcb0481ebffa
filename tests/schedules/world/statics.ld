/* Puts the product's static variables side by side, so that the scheduler can give each process its own. */
SECTIONS {
  .process_statics : {
    process_statics_begin = .;
    *libsimclock_base.a:*(.bss .bss.*)
    *libsimclock_cluster.a:*(.bss .bss.*)
    process_statics_end = .;
  }
} INSERT BEFORE .bss;
