# Fresh seeds after the fixes for narrow links

**The question for a machine of 32 cores:** do the present peers lose anything in random scenarios that they were not tuned on? A campaign takes about four core-hours, which a machine of eight that runs CI cannot spare.
