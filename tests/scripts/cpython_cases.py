#!/usr/bin/python3
"""cpython_cases.py MODULE REPORT PART: runs a part of a module of CPython's own tests: 0/1, 2/3, or "long".

Each case gets a line in REPORT as it ends: its outcome, its name and the end of its traceback, with tabs between.
"""
import importlib
import os
import sys
import tempfile
import unittest
import unittest.mock

# Talks to the hypervisor, whatever the network namespace, and waits for ever if there is no answer.
LEAVES_THE_LAB = "ThreadedVSOCKSocketStreamTest"
# Five processes meet a thousand times, and each meeting waits for whichever of them is being moved.
LONG = "Barrier.test_thousand"
# Their client adds a clean-up that closes its socket, which the server would run before it has waited for the client.
CLOSE_TOO_SOON = "NetworkConnectionAttributesTest"
# Its child sleeps for 0.1 s, and has ended too soon if its parent stands still for that long.
ENDS_TOO_SOON = "test_active_children"


def flatten(suite):
    for part in suite:
        yield from flatten(part) if isinstance(part, unittest.TestSuite) else [part]


class Listing(unittest.TextTestResult):
    def startTest(self, test):
        self.before = len(self.failures), len(self.errors), len(self.skipped)
        super().startTest(test)

    def stopTest(self, test):
        super().stopTest(test)
        failures, errors, skipped = self.before
        faults = [text for _, text in self.failures[failures:] + self.errors[errors:]]
        outcome = "failed" if faults else "skipped" if self.skipped[skipped:] else "passed"
        with open(self.report, "a") as report:
            print(outcome, test.id(), " | ".join("".join(faults).splitlines()[-8:]), sep="\t", file=report)


if __name__ == "__main__":
    from test import support

    module, Listing.report = sys.argv[1], os.path.abspath(sys.argv[2])
    # As in `python3 -m test`: no case that needs the Internet, or a great deal of time or memory.
    support.use_resources, support.verbose = [], 0
    # How long a server waits before it gives up on a client. Some clients first make thousands of calls.
    support.LOOPBACK_TIMEOUT = 60.0
    os.chdir(tempfile.mkdtemp())
    cases = unittest.defaultTestLoader.loadTestsFromModule(importlib.import_module(f"test.{module}"))
    cases = [case for case in flatten(cases) if type(case).__name__ != LEAVES_THE_LAB]
    cases = [case for case in cases if case.id().endswith(LONG) == (sys.argv[3] == "long")]
    if sys.argv[3] != "long":
        part, parts = map(int, sys.argv[3].split("/"))
        cases = cases[part::parts]
    for case in cases:
        if type(case).__name__ == CLOSE_TOO_SOON:
            case.tearDown = lambda case=case, tear_down=case.tearDown: (tear_down(), case.done.wait())
        if case.id().endswith(ENDS_TOO_SOON):
            longer = unittest.mock.patch("test._test_multiprocessing.DELTA", 3)
            setattr(case, ENDS_TOO_SOON, longer(getattr(case, ENDS_TOO_SOON)))
    unittest.TextTestRunner(resultclass=Listing, verbosity=2).run(unittest.TestSuite(cases))
