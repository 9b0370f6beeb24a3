#!/usr/bin/perl
# Perl with fork: workers that answer through pipes and exit codes, and one that is ended by a signal.
use strict;
use warnings;

my @workers;
for my $seed (1 .. 6) {
    pipe(my $from, my $to) or die "pipe: $!";
    my $pid = fork() // die "fork: $!";
    if (!$pid) {
        srand($seed);
        my %counts;
        $counts{int(rand(6)) + int(rand(6))}++ for 1 .. 4_000_000;
        print $to join(" ", map { "$_:$counts{$_}" } sort { $a <=> $b } keys %counts), "\n";
        exit $seed;
    }
    push @workers, [$pid, $from];
}
for (@workers) {
    my ($pid, $from) = @$_;
    print scalar <$from>;
    waitpid($pid, 0);
    print "exit ", $? >> 8, "\n";
}

my $spinner = fork() // die "fork: $!";
1 until $spinner;
local $SIG{ALRM} = sub { kill "TERM", $spinner };
alarm 1;
waitpid($spinner, 0);
print "signal ", $? & 127, "\n", `echo from a shell`;
