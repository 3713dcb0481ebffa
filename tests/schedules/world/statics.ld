/* Puts the product's static variables side by side, so that the scheduler can give each process its own. */
SECTIONS {
  .process_statics : {
    process_statics_begin = .;
    /* Its one large table never changes. */
    *libsimclock_base.a:*(EXCLUDE_FILE(*:secrets.cpp.o) .bss .bss.*)
    *libsimclock_cluster.a:*(.bss .bss.*)
    process_statics_end = .;
  }
} INSERT BEFORE .bss;
