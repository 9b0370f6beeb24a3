# A rename hides a newer length from a rewinding

**Found by** a model testing recovery.

**How it shows.** An open file grows and is renamed, as a rotated log is. The rewound process gets the new length from `fstat`, and ends with status 0. So it did at 8b984cf8.

**Cause.** `follow_question` knows an `fstat` by the present name of its file, so the second run seems to ask another question.

**Fix.** A question is known by the identity of the file or folder that it starts from, and its own words. That covers a renamed working folder too.

**Test.** `tests/cases/rewound-renamed-status`.
