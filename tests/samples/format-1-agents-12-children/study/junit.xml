<?xml version="1.0" encoding="UTF-8"?>
<testsuites>
  <testsuite name="the run completes" tests="4" failures="0" skipped="0" errors="0">
    <testcase classname="the run completes" name="vars.lost=0 seed=1"/>
    <testcase classname="the run completes" name="vars.lost=0 seed=2"/>
    <testcase classname="the run completes" name="vars.lost=3 seed=1"/>
    <testcase classname="the run completes" name="vars.lost=3 seed=2"/>
  </testsuite>
  <testsuite name="history" tests="4" failures="0" skipped="0" errors="0">
    <testcase classname="history" name="vars.lost=0 seed=1"/>
    <testcase classname="history" name="vars.lost=0 seed=2"/>
    <testcase classname="history" name="vars.lost=3 seed=1"/>
    <testcase classname="history" name="vars.lost=3 seed=2"/>
  </testsuite>
  <testsuite name="none-lost" tests="4" failures="2" skipped="0" errors="0">
    <testcase classname="none-lost" name="vars.lost=3 seed=1"><failure message="lost is 3, and must be at most 0">lost is 3, and must be at most 0
simclock run /tmp/sample/test_judged0/judged.yaml --set=vars.lost=3 --seed=1</failure></testcase>
    <testcase classname="none-lost" name="vars.lost=3 seed=2"><failure message="lost is 3, and must be at most 0">lost is 3, and must be at most 0
simclock run /tmp/sample/test_judged0/judged.yaml --set=vars.lost=3 --seed=2</failure></testcase>
    <testcase classname="none-lost" name="vars.lost=0 seed=1"/>
    <testcase classname="none-lost" name="vars.lost=0 seed=2"/>
  </testsuite>
  <testsuite name="quick" tests="4" failures="0" skipped="0" errors="0">
    <testcase classname="quick" name="vars.lost=0 seed=1"/>
    <testcase classname="quick" name="vars.lost=0 seed=2"/>
    <testcase classname="quick" name="vars.lost=3 seed=1"/>
    <testcase classname="quick" name="vars.lost=3 seed=2"/>
  </testsuite>
</testsuites>
