#!/bin/sh
# Fills a histogram in ROOT's interpreter.
root -l -b -q -e "TRandom3 random($1); TH1D histogram(\"\", \"\", 100, -5, 5);
    for (long i = 0; i < 150000000; i++) histogram.Fill(random.Gaus());
    printf(\"%.17g\\n\", histogram.GetMean());" | grep .
