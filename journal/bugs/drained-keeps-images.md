# A drained host kept getting images

## How it showed
A model testing the operator's tools drained a host to hurry its upgrade. It had no guest, but went on getting a job's later images, and so never switched.

## Cause
Holders were chosen among the job's links with no look at their drain, and an image keeps its link.

## Fix
Every 5 s a keeper asks each holder whether it is draining. If so it gets no further image, and those that it has are replaced early. Its link ends with its last image: a first fix waited the usual 20 s for that, and missed the 55 s of the case in 2 runs of 9.

## Test
`tests/cases/drained-keeps-images`.

## Cost
That request. The runner leaves 30 s after its last image, and a process that cannot take a new image, such as one that is held, keeps its old one.
