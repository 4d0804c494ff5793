# A restore ended the two-site layout without a word

**Found by** a model tester of 0.7.0.

**How it showed.** With one of four servers down, the restore made groups of three. Status was healthy, and mail was acknowledged at one site.

**Cause.** A map with the layout's mark but too few servers counted as having no layout.

**Fix.** Such a restore is refused. `--machines` with no `layout` line gives the layout up, and says so. A map that falls short for any reason raises `layout-unmet`.

**Test.** The script, and `SiteChangesTest`. The alert has no test of its own.

**Cost.** A restore needs two servers at each site, if only on empty disks, or that option.
